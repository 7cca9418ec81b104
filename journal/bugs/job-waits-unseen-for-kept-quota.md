# A job waited unseen for quota that was kept for nobody

**How it showed.** A job held 200 of 300 MiB at a crash, was restored, and freed it. Another then asked for 150 MiB. It waited for minutes with no reason shown, and its `--time` ended it.

**Found by.** An independent tester of the queue.

**Cause.** What a job had at a crash was kept for it for three times its unsaved time, even once it had had that again. And the ledger recorded a wait only for an essential request, although an allocation first asks for a little more than it needs.

**Fix.** Only what the job has not held since its restore is kept. Every wait is recorded, except that of a request which can be done without for a recall.

**Test.** `tests/cases/queue/job-waits-unseen-for-kept-quota.py`.

**Cost.** A restored job that takes its memory, frees it and takes it again may have to wait the second time.
