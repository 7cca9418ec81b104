# A pause of the controller made an allocation fail

**How it showed.** An allocation waited for mail to be received. The controller was paused for longer than a lease, so the receiver was frozen, and the allocation was refused.

**Found by.** An independent tester.

**Cause.** The five seconds for which it waits ran on while the node was fenced.

**Fix.** They begin afresh after a fence, and after a pause of the node itself. So does the wait of a message for quota, which would have failed its job. A receiver's node that falls silent [sets its job back](third-rank-leaves-mail-in-the-quota.md), which has the same effect.

**Test.** `tests/cases/mail/outage-leaves-mail-in-the-quota.py`.

**Cost.** A refusal comes later.
