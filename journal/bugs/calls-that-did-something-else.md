# Seven calls reported success and did something else

**How it showed.** `MADV_REMOVE` and `MAP_32BIT` were ignored. `MADV_DONTNEED` zeroed initialised data. The current folder did not follow a rename. `/dev/stdin` ignored `freopen`. `RUSAGE_CHILDREN` gave the thread's own time. Any call at the gate cleared the x87 exception flags.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Each was a short cut in the worker's small Linux.

**Fix.** The first two fail with a notice. The other five now do what Linux does.

**Test.** `tests/cases/programs/faked-calls.py`.

**Cost.** None.
