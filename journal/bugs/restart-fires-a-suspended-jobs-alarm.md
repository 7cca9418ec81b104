# A restart fires a suspended job's alarm

**How it showed.** Clocks were set an hour forward while a job was suspended. After a later restart of the whole cluster, `resume` fired its `alarm(900)` at once.

**Found by.** An independent tester of the record of requests.

**Cause.** When the agreed time steps, a node saves only its resident threads. A suspended one keeps its old lag, by which its clock is set after a restart.

**Fix.** None was tried, and the bug is open. The cluster would have to store its steps.

**Test.** `tests/cases/continuity/restart-fires-a-suspended-jobs-alarm.py`, which is expected to fail.

**Cost.** None.
