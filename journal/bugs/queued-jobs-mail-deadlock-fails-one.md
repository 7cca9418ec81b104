# Of two queued jobs that lacked quota for their mail, one failed

**How it showed.** Each fitted alone. Together their senders blocked, and after 30 s the newer failed.

**Found by.** An independent tester of the fixes.

**Cause.** The ledger never sees such a wait, since a sender's room is not essential.

**Fix.** A job from the queue that would fail so [gives way](jobs-wait-for-one-anothers-quota.md) instead, if other jobs hold some of the quota. It comes back once as much as they held is free too.

**Test.** `tests/cases/queue/queued-jobs-mail-deadlock-fails-one.py`.

**Cost.** Both first stand still for 30 s.
