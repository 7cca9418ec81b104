# A pthread that waited for a spin lock hung its job

**How it showed.** One pthread lost its turn while it held a `pthread_spinlock_t`, and another then spun on that lock for ever. A sleep, a yield or a reading of the clock under the lock was enough, and since [the fix for starved pthreads](starved-of-a-mutex.md) so was a post to a semaphore.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A turn ended only at a call, and `pthread_spin_lock` makes none.

**Fix.** When the timer interrupts a fibre in glibc's loop, and the lock is taken, the fibre goes back to the loop's start and its turn ends. The loop changes nothing and could never have ended, so a replay switches in the same state whenever its own interrupt comes. [A rule for any such loop](spinning-pthread-keeps-its-turn.md) has since replaced this one.

**Test.** `tests/cases/programs/spin-lock-and-a-helping-producer.py`, and `spin-lock-is-replayed.py` beside it, which crashes the node.

**Cost.** A fibre that finds a spin lock taken spins for up to 2 ms before it gives way. The meaning of the record changed.
