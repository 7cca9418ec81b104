# A withdrawn store stayed open to queued jobs

**How it showed.** A job that started after the withdrawal read and replaced files there.

**Found by.** An independent tester of upgrades and upkeep.

**Cause.** A job kept the list that it was submitted under.

**Fix.** A change of the list applies to every job that has not ended, and restarts the publishing of those that it affects.

**Test.** `tests/cases/operator/withdrawn-store-stays-open-to-queued-jobs.py`.

**Cost.** Such a job fails when it next needs the store. A node that already serves a job's inputs goes on reading the versions that were listed.
