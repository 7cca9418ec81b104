# One job waited for another's quota, and that one for its room

**How it showed.** Two queued jobs of one tenant each fitted alone, and both hung.

**Found by.** An independent tester of the queue.

**Cause.** The ledger saw only waits for quota, and the sharing of memory only waits for room.

**Fix.** A job that waits for quota [gives way](jobs-wait-for-one-anothers-quota.md) once another running job of its tenant has lacked room for ten seconds.

**Test.** `tests/cases/queue/quota-wait-and-room-wait-deadlock.py`.

**Cost.** It may be put on disk although the other job's room would have come from elsewhere.
