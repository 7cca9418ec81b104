# Ended jobs slowed every submission, and the list of tenants

**How it showed.** With 300 tenants and 30,000 ended jobs, `tenant list` held the leader's lock for 0.3 s, and a submission cost six times what it had.

**Found by.** An independent tester of the queue.

**Cause.** A tenant's use of the disks and of the catalog was added up from all jobs, each time.

**Fix.** The leader keeps each tenant's totals, and counts a job again when it changes. The controller's unit tests compare them with a fresh count after every decision.

**Test.** `tests/cases/queue/long-history-slows-the-leader.py`.

**Cost.** About 80 bytes for each job on record.
