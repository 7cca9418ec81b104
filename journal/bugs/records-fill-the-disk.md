# Threads' records can take far more of a disk than their tenant's quota

This is fixed for right programs, and open for hostile ones.

**How it shows.** A thread's record has its mail. Threads that take turns at the room for mail, and are each saved during their turn, take that room once each on their holders' disks.
A worker that has been taken over needs no turns: it can give each thread a record of twice its own size. The quota of threads times that of memory is the only bound.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** Each record is compared with the worker at the moment of its capture. The records stay, and nothing counts their sum.

**What was considered.** Since a right program can do the same, the sum cannot tell a liar from it.

- *Kill a worker whose threads' records add up to too much.* A large message that goes round a ring can be caught in each thread in turn, so this can fail a right program. It frees no disk until the job has failed.
- *Have the owner put off a record that would pass the sum,* while it saves the others afresh. A tenant escapes that by moving the threads that have large records. Refusing those moves would let it [block a drain](full-workers-block-a-drain.md) again.
- *Have the holders count and refuse.* Nothing escapes that. But a restored thread must be saved before anything leaves it, and a cut needs every rank, so a refusal can stop a right job's recovery for good.

- *Have the worker count a thread's saved mail as mail until its next checkpoint.* That would bound a right program, but not a worker that has been taken over, and any tenant can take its own over.
  It would also make sends wait for checkpoints, and for whole cuts in a job that recovers as a whole.
- *Have the node add each record to its thread's [peak](freed-memory-is-needed-again.md).* The node measures records itself, so no lie escapes that. But a peak is only counted, and a capture cannot be refused for it.
  Mail that is both saved and still held would count twice, and so crowd out a right program's allocations.

**Fix.** A node adds up its job's large records. Once they pass the mail that the worker holds by half the quota, each new one has the oldest saved afresh (`node/src/memory/saved_mail.rs`). Nothing waits, and nothing is refused.

**What is left.** A tenant escapes that by moving its threads, or by lying in its worker. A whole fix seems to need two of them together: the worker's count, so that no right program passes a bound, and holders that refuse well beyond that bound.
The holders would have to know each tenant's quota and number of workers, and allow for a quota that has been lowered.

**Test.** `tests/cases/security/records-fill-the-disk.py`.
