# A failing script lost the end of its log

**How it showed.** After `exec > >(tee run.log)`, the line that said why a script exited with 3 was in neither its output nor its log.

**Found by.** An independent tester of ordinary programs.

**Cause.** The other processes had further turns only after the first had succeeded.

**Fix.** They run on after a failure too, for three seconds and at least four turns each. That deadline counts as a timer, so it is logged, and a process that only computes is preempted for it.

**Test.** `tests/cases/programs/failing-script-loses-its-log.py`, `tests/cases/programs/failure-outlasts-no-busy-process.py`.

**Cost.** A job that fails beside a busy process ends about three seconds later.
