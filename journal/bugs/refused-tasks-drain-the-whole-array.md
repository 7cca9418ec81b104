# An array's tasks refused one another memory

**How it showed.** Under a quota, 198 of 200 like tasks failed. Even with their size known, 7 to 11 of 40 did.

**Found by.** An independent tester of the queue.

**Cause.** Tasks were expected to be as large as those that had ended, and a refused task ends tiny. What a task held came from its node's last report, and the free quota from the ledger, so memory that was just freed was kept by neither.

**Fix.** Both come from the ledger. Running tasks and requests that wait also teach the queue a size. A job from the queue waits for quota that other jobs hold, so even the first tasks are not refused. If jobs would wait for one another, the one that holds most is refused.

**Test.** `tests/cases/queue/refused-tasks-drain-the-whole-array.py`, `tests/cases/queue/tasks-of-known-size-overrun-the-quota.py`, `tests/cases/queue/queued-jobs-refuse-one-another-quota.py`, and the simulator's `memory/queue.rs`.

**Cost.** A queued job that probes for its quota waits for its tenant's other jobs before it is refused.
