# A cancelled job published over a later one

**How it showed.** After `cancel --force`, a slow upload was completed, and replaced the file of a later job that had succeeded.

**Found by.** An independent tester of the stores.

**Cause.** The publisher outlived its job, and the record of its uploads did not.

**Fix.** The job's end drops the publisher. Its uploads stay in the catalog until they are aborted, under any leader, and a later job waits for that before it uses their names. Holding back the job's end was rejected, since `cancel --force` must work while the store is down.

**Test.** In `tests/cases`: `clients/cancelled-job-publishes-over-a-later-one.py`, `clients/cancelled-upload-outlives-its-leader.py`.

**Cost.** The credentials stay in the catalog until then, or until one leader has tried for a week.
