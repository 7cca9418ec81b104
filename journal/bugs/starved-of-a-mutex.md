# A pthread could be starved of a mutex for ever

**How it showed.** A worker read the clock under a mutex in a loop, and the main thread never got that mutex.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The worker's turn ended only at a reading of the clock, and so always with the mutex held.

**Fix.** A turn also ends when it wakes a fibre that is starved of the lock. That follows from the program's calls alone, so replays are unchanged by timing.

**Test.** `tests/cases/programs/starved-of-a-mutex.py`.

**Cost.** Programs with pthreads switch more often. The record's version was raised.

**A bug in the first fix.** At first every wake ended the turn. A pthread that posted a semaphore under a spin lock then gave way to one that spun on that lock for ever, although such programs had run before. Now a wake ends the turn only if the woken fibre is starved: its waker once ended a turn with that lock taken back. `tests/cases/programs/wake-under-a-spin-lock.py` shows it. Each fibre has three more fields in the record.

That was not enough, and [a wait for a spin lock now ends a turn](spin-lock-hangs.md).
