# `move` of a queued job claimed success

**How it showed.** `move --to node0` exited with 0 at once, and the ranks later started on three nodes.

**Found by.** An independent tester of the queue.

**Cause.** A thread with no entry was taken for one that had exited.

**Fix.** A job that has not started is refused, as a queued task was already.

**Test.** `tests/cases/queue/move-of-a-queued-job-claims-success.py`.

**Cost.** A script that moves a queued job must wait for its start.
