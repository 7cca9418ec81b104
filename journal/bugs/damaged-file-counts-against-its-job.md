# A damaged file counted against its job

**How it showed.** The first worker to meet a damaged input panicked, and its node logged a crash, which is held against the job's threads.

**Found by.** The cases' check of the logs for crashes.

**Cause.** The node learnt of the damage only later, as it read the files back.

**Fix.** The worker says so in its shared page, and ends with the reason. It may lie, so the node believes a job once in ten minutes, and more often only if it has found damage itself.

**Test.** `tests/cases/control/cached-input-rots.py` and the other cases that damage files, which no longer excuse a crash.

**Cost.** None.
