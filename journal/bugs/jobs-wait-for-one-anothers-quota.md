# Of jobs that waited for one another's quota, one was refused

**How it showed.** Four tasks each took 90 MiB of a quota of 400, and later 60 more. Each fitted alone, yet one failed.

**Found by.** An independent tester of files.

**Cause.** A suspended job kept its quota, so only a refusal could end that deadlock.

**Fix.** The job that holds most gives way: it is suspended, and what it has on disk counts for no quota. The catalog records that. It comes back once no other job of its tenant waits for quota, and it fits with what it had asked for. The queue keeps that much for it.

**What was not built.** Starting an array's tasks one by one until a size is known would help neither unlike tasks nor queued jobs.

**A bug that the fix brought.** An independent tester found that both jobs hung if the chosen one did not fit on the disks. Such a job now runs on, and another gives way, or else one is refused (`tests/cases/continuity/job-that-cannot-give-way-hangs-both.py`). Any of its threads that did reach the disks count again at once, even past the quota.

**Test.** In `tests/cases/files`: `first-tasks-that-grow-block-one-another.py` and `job-that-gave-way-outlives-its-leader.py`.

**Cost.** A checkpoint and a restore, and a field in a job's history. Such a job that is cancelled is restored to deliver its files, which can take its tenant past the quota for that long.
