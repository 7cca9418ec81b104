# A crash gave a job's quota to the queue

**How it showed.** A job held 200 of its tenant's 300 MiB when its node crashed. A queued job started at once, and the first got `ENOMEM` for memory that it had had.

**Found by.** An independent tester of the queue.

**Cause.** A grant is saved only with the next output or checkpoint, so the restored thread asked anew. The ledger kept lost quota only until the restore ended.

**Fix.** The ledger keeps what a job held at a loss until it has regained it, or its setback is over. Later, or under a new leader, a job that has lost threads waits for quota up to its earlier peak instead of being refused.

**Test.** `tests/cases/queue/crash-gives-a-jobs-quota-to-the-queue.py`.

**Cost.** The tenant's other jobs can wait for up to three times the lost work.
