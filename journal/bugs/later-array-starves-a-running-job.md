# The queue kept room for the wrong jobs

**How it showed.** A running job still waited for memory after 660 later tasks had come and gone. A job within its share waited behind one beyond it. The cluster was kept empty for a job that waited behind its own tenant's quota.

**Found by.** An independent tester of the queue.

**Cause.** Room was kept only for queued jobs, and across tenants without regard to a tenant's own order. Only a tenant's first job ever asked for borrowers to be suspended.

**Fix.** A tenant's oldest running job that is short of memory is overtaken only by what it would leave over, however that lies on the nodes. Room is kept across tenants only for a job that its own tenant would let start. Once a job is turned away, smaller ones ask.

**Test.** `tests/cases/queue/later-array-starves-a-running-job.py`, `tests/cases/queue/job-beyond-the-share-keeps-out-one-within-it.py`, `tests/cases/queue/job-behind-its-own-quota-holds-other-tenants-queues.py`.

**Cost.** A tenant's later queued jobs can wait while an earlier one is partly on disk.
