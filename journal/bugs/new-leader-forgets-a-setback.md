# A new leader forgot that a job had been set back

**How it showed.** A rank crashed, and the controller was restarted while it did its lost work again. Another rank's allocation was then refused, as before [the fix for that](third-rank-leaves-mail-in-the-quota.md).

**Found by.** An independent tester.

**Cause.** Only the leader's memory had the setback.

**Fix.** A new leader takes every job that has ever lost a thread for newly set back, by its interval between checkpoints or else its age.

**Test.** `tests/cases/mail/new-leader-forgets-a-setback.py`.

**Cost.** After each change of leader, a rightful refusal can come that much later in such a job.
