# Mail that passed the quota hung its job in silence

**How it showed.** Twelve ranks each sent 2 MiB to every other before they received. Under a quota of 128 MiB they all blocked, and the job showed as running
with no reason.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A worker whose room for mail is full makes its senders wait, and nothing reported that more room had been refused.

**Fix.** Nodes report the refusal, and the job says what it waits for. It goes on once the quota is raised.

One node cannot tell such a deadlock from a receiver that is busy, a checkpoint that is slow or a link that is cut. So the controller decides
(`state/stalls.rs`), from the reports that [find a job that stands still](waits-through-a-receive.md). It fails the job once every one of its threads has waited for
30 s with no mail moving, the tenant's own quota is what was refused, and every other job of the tenant is stuck likewise. The newest fails first.
While a job stands still, its rooms may take the last of the quota at once. The planner leaves it where it is unless it must move, since a move gains it no CPU and starts the 30 s again.
At first that failed a job whose mail did fit, because another of its workers kept up to three times the room that it used. Now a worker that lacks nothing gives back
all that it does not use, once its job has stood still for three seconds (`unused-room-fails-a-job.py`).
A job that waits for memory which other tenants hold goes on waiting.

**Tests.** `tests/cases/mail/mail-waits-for-quota.py`, `mail-past-quota.py`, and `mail-waits-for-others.py`, whose jobs must not be failed.

**Cost.** `JobLoad` has new fields.
