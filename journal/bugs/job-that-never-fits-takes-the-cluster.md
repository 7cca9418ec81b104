# A job that could not start held up others

**How it showed.** On three nodes of 1 GiB, `-n 4 --reserve 650MiB` was accepted, and another tenant's allocation then waited for ever on an empty cluster. A job that only a drained node could hold stopped its tenant's queue, and a new one was refused.

**Found by.** An independent tester of the queue.

**Cause.** Admission and the queue compared sums, and left drained nodes out. The ledger counted threads with no node as being in memory, while the rules for suspension did not.

**Fix.** `scheduler::queue::Sizes` counts places node by node. A job is refused only if all the nodes, away or not, have too few. It is set aside while the usable ones have. Threads that have found no room take nothing of the pool, and the ledger alone says so.

**Test.** `tests/cases/queue/job-that-never-fits-takes-the-cluster.py`, `tests/cases/queue/job-for-a-drained-node-stops-its-tenants-queue.py`, `tests/cases/operator/drain-makes-the-queue-refuse-a-job.py`.

**Cost.** A job for a node that is gone for good waits, and says why, until that node is forgotten.
