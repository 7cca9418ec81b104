# A job gave way and came straight back

**How it showed.** Beside an idle job, a task whose mail filled the quota gave way twice a second without end. [A fix](small-lasting-job-deadlocks-an-array.md) had caused that.

**Found by.** An independent tester of that fix.

**Cause.** What it needed to return was capped at what other jobs held, and so was free at once.

**Fix.** There is no such cap.

**Test.** `tests/cases/queue/job-gives-way-and-comes-straight-back.py`.

**Cost.** None.
