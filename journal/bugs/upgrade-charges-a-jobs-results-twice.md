# A job of 0.3.0 was charged twice for its results

**How it showed.** After the upgrade a running job got `EDQUOT` at 27 MiB of a limit of 56 MiB.

**Found by.** An independent test.

**Cause.** 0.3.0's reservation and today's grant are two numbers in the same place of a thread's entry. One was read as the other, and an older job never returns a grant, or counts it as its own.

**Fix.** A leader clears that field as it loads the threads of a job from before V4. It goes by the job and not by the catalog's format, so no entry has to be written again.

**Test.** `tests/cases/upgrade/upgrade-charges-a-jobs-results-twice.py`.

**Cost.** None. Nothing was meant to be reserved for such a job, whose delivery is accepted anyway.
