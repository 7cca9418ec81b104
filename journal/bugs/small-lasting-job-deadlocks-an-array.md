# A small, lasting job hid a deadlock

**How it showed.** Two tasks that each needed 150 of 200 MiB stood at 99 for as long as a job of 2 MiB lasted. Two whose mail filled the quota did the same.

**Found by.** An independent tester of the queue.

**Cause.** Jobs counted as deadlocked only if their next requests would not fit once all running jobs had ended. A next request is small, and a running job may last for days.

**Fix.** Jobs that have stood still for three seconds give way whenever that lets another go on, the oldest first. One that is stuck on its mail gives way if another is stuck too. Only a true deadlock ever leads to a refusal.

**Test.** `tests/cases/queue/small-lasting-job-deadlocks-an-array.py`, `tests/cases/queue/idle-job-hides-a-deadlock-of-mail.py`.

**Cost.** A job may now go to disk although a running one was about to end.
