# A receiver's crash made its sender's allocation fail

**How it showed.** A rank sent 48 MiB and then allocated 80, under a quota of 100. That worked with no fault. If the receiver had just crashed and was still replaying, the allocation was refused.

**Found by.** An independent tester.

**Cause.** An allocation waited only five seconds for unreceived mail, whether or not the receiver could have received it. [The earlier fix](received-mail-takes-the-quota.md) covered only mail that had been read before the crash.

**Fix.** Mail for a receiver that is silent, or has been restored, is waited for unless that receiver is itself held up. If it is, the five seconds start then.
At first they did not if they had begun before the receiver was found silent, and the case failed once for that. `mail_that_was_counted_on_for_a_while_gets_its_time_to_be_received_afresh` shows it every time.

The crash of [a third thread](third-rank-leaves-mail-in-the-quota.md) needed a fix of its own.

**Test.** `tests/cases/mail/crash-leaves-mail-in-the-quota.py`.

**Cost.** An allocation that does not fit beside a restored thread's mail waits for as long as that thread computes or sleeps, where it was refused. An ack and a thread's record have one more byte.
