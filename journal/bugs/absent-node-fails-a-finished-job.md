# An absent node failed a job whose ranks had all returned 0

**How it showed.** One node of two was away for 45 s. The job ended on the other, and failed with "a thread waits for a message from anyone".

**Found by.** An independent tester of every promise.

**Cause.** A rank tells of its exit only once its sender's log has two copies. Until then it passed for a living thread that waits for mail, and after 30 s for one that can get none.

**Fix.** A thread that has yet to tell of its exit counts as expecting something.

**Test.** `tests/cases/fleet/absent-node-fails-a-finished-job.py`.

**Cost.** None.
