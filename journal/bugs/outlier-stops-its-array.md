# One large task kept the rest of its array from starting

**How it showed.** After a task of 250 MiB, tiny ones waited for as long as another job held 100 of the quota's 300.

**Found by.** An independent tester of the queue, by reading.

**Cause.** Each task is expected to grow as large as the largest so far.

**Fix.** An array with no running task starts one if that fits as it is born. If it does grow, it waits or gives way.

**Test.** `tests/cases/queue/outlier-stops-its-array.py`.

**Cost.** Such an array runs one task at a time.
