# A job that still ran gave way for good

**How it showed.** One rank waited for quota that another was going to free. The job went to disk for a later one, and then needed both ranks' memory to return. [A fix](small-lasting-job-deadlocks-an-array.md) had caused that.

**Found by.** An independent tester of that fix.

**Cause.** One waiting request was taken to mean that the whole job stood still.

**Fix.** Such a job of several threads also returns with only what it held, after ten seconds, if nobody else waits. A new leader does not know which jobs those are, so they then wait for the whole amount.

**Test.** `tests/cases/queue/job-that-still-runs-gives-way-for-good.py`.

**Cost.** None.
