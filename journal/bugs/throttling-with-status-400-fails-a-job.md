# Throttling under status 400 failed a job

**How it showed.** One `ThrottlingException` ended a job with 125.

**Found by.** An independent tester of the connectors.

**Cause.** Throttling was known only by its status.

**Fix.** It is also known by its code, under any status.

**Test.** `tests/cases/connectors/throttling-with-status-400-fails-a-job.py`.

**Cost.** None.
