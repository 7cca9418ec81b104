# A dependent job was listed long before it started

**How it showed.** It waited for quota, and then missed a file that had been added meanwhile.

**Found by.** An independent tester of the connectors.

**Cause.** Inputs were listed as soon as the dependencies were met.

**Fix.** 0.3.0 listed them when the ledger would admit the job, and again if that listing grew old. 0.4.0 [reversed this](../published-names.md#listings): what a job reads no longer depends on how long it queued.

**Test.** `tests/cases/connectors/queued-job-reads-what-its-dependency-left.py`.
