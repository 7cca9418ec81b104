# Jobs that wrote at once passed their tenant's limit on storage

**How it showed.** Forty jobs that printed at the same moment stored up to 7.9 MiB under a limit of 2 MiB.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Each write was checked against confirmed output alone, and not against what other jobs were storing.

**Fix.** The check reserves the bytes, until they are confirmed or the job ends.

**Test.** `tests/cases/security/output-passes-storage.py`.

**Cost.** None.
