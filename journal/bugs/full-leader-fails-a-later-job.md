# A leader with a full disk failed a job that read an earlier one's file

**How it showed.** Of three heads only the leader lacked room for the copy of a file of 45 MiB. The job failed with 125.

**Found by.** An independent test.

**Cause.** Only uploads made a leader give way for want of room.

**Fix.** So do the copy of an earlier job's file, and the list of those files. The next leader begins the work again. The leader's own check must confirm the lack, or an error that every disk gives would pass the lead around for ever.

**Test.** `tests/cases/operator/full-leader-fails-a-later-job.py`.

**Cost.** A change of leader. If the others have no room either, the job still fails, as an upload does.
