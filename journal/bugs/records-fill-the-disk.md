# Threads' records can take far more of a disk than their tenant's quota

This bug is open.

**How it shows.** A thread's record has its mail. Threads that take turns at the room for mail, and are each saved during their turn, take that room once each on their holders' disks.
A worker that has been taken over needs no turns: it can give each thread a record of twice its own size. The quota of threads times that of memory is the only bound.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** Each record is compared with the worker at the moment of its capture. The records stay, and nothing counts their sum.

**What was considered.** Since a right program can do the same, the sum cannot tell a liar from it.

- *Kill a worker whose threads' records add up to too much.* A large message that goes round a ring can be caught in each thread in turn, so this can fail a right program. It frees no disk until the job has failed.
- *Have the owner put off a record that would pass the sum,* while it saves the others afresh. A tenant escapes that by moving the threads that have large records. Refusing those moves would let it [block a drain](full-workers-block-a-drain.md) again.
- *Have the holders count and refuse.* Nothing escapes that. But a restored thread must be saved before anything leaves it, and a cut needs every rank, so a refusal can stop a right job's recovery for good.

What should work is to count a thread's saved mail against the quota until its next checkpoint, as [its peak](freed-memory-is-needed-again.md) is. That changes when a send must wait, and has not been built.

**Test.** `tests/cases/security/records-fill-the-disk.py`, which is expected to fail.
