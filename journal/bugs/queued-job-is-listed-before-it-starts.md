# A dependent job was listed long before it started

**How it showed.** It waited for quota, and then missed a file that had been added meanwhile.

**Found by.** An independent tester of the connectors.

**Cause.** Inputs were listed as soon as the dependencies were met.

**Fix.** They are listed when the ledger would admit the job, which keeps its place for up to 2 s. A listing that is over a second old at the start is made again.

**Test.** `tests/cases/connectors/queued-job-is-listed-before-it-starts.py`.

**Cost.** A tenant's dependent jobs start one listing after another.

**A second fix.** The third listing used to count at any age, so that a slow store could not starve a job. Now a job keeps its place four times as long after each listing in vain, and the nth may be n seconds old (`third-listing-counts-at-any-age.py`).
