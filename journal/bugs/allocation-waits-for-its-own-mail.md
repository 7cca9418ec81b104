# A restored receiver's allocation waited for ever for its own mail

**How it showed.** A rank read the clock, received 100 MiB, and was lost before that reading was safe. Restored, it saw a later time, and so allocated before it received. That did not fit beside the mail, and
the job hung with no word. Until [allocations waited for received mail](received-mail-takes-the-quota.md), the request had been refused, and the job had gone on.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** Mail that a receiver had read before a crash counted as sure to be read again. That holds only as far as its log goes, or for as long as it is given no new answer.

**Fix.** A receiver that answers a probe says whether it is held up: past the end of its log, it waits for memory, for other mail or to send, or it has just polled in vain. While it says so and has no room,
its sender counts that mail as unreceived, for which a request waits only five seconds. A receiver that computes or replays is waited for as before.

**What is left.** A receiver that takes another path, and then only computes or sleeps, keeps the request waiting for as long as it does. One that is held up only by another thread's replay can have a request refused, as it would have been before.

**Test.** `tests/cases/mail/allocation-waits-for-its-own-mail.py`.

**Cost.** An ack has one more byte, and so has each stream in a thread's record.
