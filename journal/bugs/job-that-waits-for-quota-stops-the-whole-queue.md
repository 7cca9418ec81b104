# A job that waited for quota stopped its tenant's queue

**How it showed.** With 250 of 400 MiB free and a running job waiting for 300, not even a job of 1 MiB started.

**Found by.** An independent tester of the queue.

**Cause.** All that the job waited for was taken off the free quota.

**Fix.** A job that waits for more than is free may be overtaken by as much as it would leave over, like one in the queue (`queue::claims`).

**Test.** `tests/cases/queue/job-that-waits-for-quota-stops-the-whole-queue.py`.

**Cost.** None.
