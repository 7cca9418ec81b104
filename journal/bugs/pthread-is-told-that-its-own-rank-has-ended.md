# A pthread was told that its own rank had ended

**Found by.** An independent test.

**How it showed.** In a ring of one rank, a reader pthread was told at once that the sender had ended, though the first pthread was about to send.

**Cause.** Any receive from the thread itself that found nothing had that answer, since a thread that waits cannot send. That is untrue of a receive that only looks on behalf of one fibre.

**Fix.** From behaviour V4, a receive that gives way to other fibres, or to a timer, finds nothing and is made again. It has the old answer once none of them can run. Never giving that answer would have turned a clear error into a hang. It costs nothing.

At first two such readers hung, since each took the other for a sender, as an independent test showed. So a fibre that has looked in vain for its own rank's mail, with none sent since, now counts as one that cannot send.

**Test.** `tests/cases/mail/pthread-is-told-that-its-own-rank-has-ended.py`, and `two-readers-of-their-own-mail-hang.py` beside it.
