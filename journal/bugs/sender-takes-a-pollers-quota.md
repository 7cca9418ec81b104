# A sender took the quota of a receiver that polled

**How it showed.** A receiver polled for other mail for 25 seconds, allocated 28 MiB of a quota of 40, and then read its sender's mail. The allocation was refused. It had succeeded until
[senders were let ahead of receivers that poll](poller-holds-its-sender-back.md).

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** What such a sender gained was treated as any other mail. Its worker's room grew to half of the free quota, and after ten more seconds it was taken to be stuck, and could have all the rest.

**Fix.** Such a send may use only the first three quarters of its worker's room, within which the worker never asks for more. Past that it makes a *wish*, which the node meets only while seven times the room's charge stays free,
in the quota and on the node. A wish never counts as stuck. The sender still counts as blocked by its receiver meanwhile, so a cycle or a standstill frees it as before. If a wish is refused, the job says what it waits for.

**What is left, and why.** A receiver that needs the sender to get ahead, and one that will allocate the rest of the quota before it reads, do just the same until then. Mail that has been sent cannot be taken back, so no rule can serve both.
A wait can be ended by raising the quota and a refusal cannot, so the rule favours the second. It can still lose an eighth of the free quota to each worker that has such a sender, and more if other mail had made that room large.
The first waits if it needs more than that (`tests/cases/mail/poller-needs-much-of-the-quota.py`, which is expected to fail).

**Test.** `tests/cases/mail/poller-keeps-its-quota.py`.

**Cost.** That wait. The protocol between a worker and its node has a new message.
