# Throttling by a bucket's key service failed a job

**How it showed.** Reads got 400 `KMS.ThrottlingException` for a second, and the job failed with the code "KMS".

**Found by.** An independent test.

**Cause.** A code was cut at its first character that is no letter or digit.

**Fix.** A code may have dots.

**Test.** `tests/cases/connectors/throttled-key-service-fails-a-job.py`.

**Cost.** None.
