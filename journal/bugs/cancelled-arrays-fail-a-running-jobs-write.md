# Cancelled arrays failed a running job's write

**How it showed.** After three arrays of a million tasks were submitted and cancelled, another job's write got `EDQUOT` at 48 MiB, with no limit on storage.

**Found by.** An independent tester of the queue.

**Cause.** Tasks that never ran were charged for records that they would never have. A new volume was checked against the same sum as a new job.

**Fix.** A stopped array is charged only for the tasks that it began. A new volume is judged by the tenant's volumes alone, so no submission or upload can fail a write.

**Test.** `tests/cases/queue/cancelled-arrays-fail-a-running-jobs-write.py`.

**Cost.** A tenant that first fills its part of the catalog with jobs can take as much again with volumes.
