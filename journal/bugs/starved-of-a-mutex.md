# A pthread could be starved of a mutex for ever

**How it showed.** A worker read the clock under a mutex in a loop, and the main thread never got that mutex.

**Cause.** The worker's turn ended only at a reading of the clock, and so always with the mutex held.

**Fix.** A turn also ends when it wakes another fibre. That follows from the program's calls alone, so replays are unchanged by timing.

**Test.** `tests/cases/programs/starved-of-a-mutex.py`.

**Cost.** Programs with pthreads switch more often. The record's version was raised.
