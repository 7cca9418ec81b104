# A change of leader held up a refusal for three times the job's age

**How it showed.** A job with no regular checkpoints had lost a moment's work long before. After a restart of the controller, an allocation that is refused in 5 s waited for 63.

**Found by.** An independent tester.

**Cause.** [A fix](new-leader-forgets-a-setback.md) had a new leader take every earlier loss for new, and as large as could be.

**Fix.** The setback is saved, so nothing is guessed.

**Test.** `tests/cases/mail/new-leader-revives-an-old-setback.py`.

**Cost.** One more write to the catalog when a setback ends.
