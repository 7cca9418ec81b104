# A refused abort counted as done

**How it showed.** Without the right to abort, a cancelled job's delayed request replaced a later job's file.

**Found by.** An independent tester of the connectors.

**Cause.** Any lasting error struck the upload off the record.

**Fix.** Only a success or "no such upload" does. If S3 refuses the abort, the upload's first part is replaced by noise, so no request can complete it. A later job closes such an upload with its own credentials, since the old ones may have expired.

**Test.** `tests/cases/connectors/refused-abort-lets-a-cancelled-job-publish.py`.

**Cost.** An ended job's credentials stay in the catalog for up to seven days if they can do neither.
