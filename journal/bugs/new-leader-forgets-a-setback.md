# A new leader forgot that a job had been set back

**How it showed.** A rank crashed, and the controller was restarted while it did its lost work again. Another rank's allocation was then refused, as before [the fix for that](third-rank-leaves-mail-in-the-quota.md).

**Found by.** An independent tester.

**Cause.** Only the leader's memory had the setback.

**Fix.** It is saved with the loss, and cleared when it has run out. A first attempt [guessed instead](new-leader-revives-an-old-setback.md).

**Test.** `tests/cases/mail/new-leader-forgets-a-setback.py`.

**Cost.** A new leader begins an unfinished setback again. A job's history has a new field.
