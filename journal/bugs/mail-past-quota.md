# Mail that passed the quota hung its job in silence

**How it showed.** Twelve ranks each sent 2 MiB to every other before they received. Under a quota of 128 MiB they all blocked, and the job showed as running
with no reason.

**Cause.** A worker whose room for mail is full makes its senders wait, and nothing reported that more room had been refused.

**Fix.** Nodes report the refusal, and the job says what it waits for. It goes on once the quota is raised.

**Test.** `tests/cases/mail/mail-waits-for-quota.py`.

**Still open.** The job does not fail (`mail-past-quota.py`). One node cannot tell such a deadlock from a receiver that is busy, a checkpoint that is slow or
a link that is cut, and failing a right program would be worse than waiting.

**Cost.** None. `JobLoad` has a new field.
