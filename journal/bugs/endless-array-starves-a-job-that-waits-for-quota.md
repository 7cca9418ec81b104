# An endless array starved a job that waited for quota

**How it showed.** A job's 300 MiB fitted beside a lasting job, but small tasks kept taking what it lacked. [A fix](job-that-waits-for-quota-stops-the-whole-queue.md) had caused that.

**Found by.** An independent tester of that fix.

**Cause.** Overtakers could hold all that the job would leave over, although older jobs held some of that.

**Fix.** None starts once the overtakers alone keep the job out.

**Test.** `tests/cases/queue/endless-array-starves-a-job-that-waits-for-quota.py`.

**Cost.** None.
