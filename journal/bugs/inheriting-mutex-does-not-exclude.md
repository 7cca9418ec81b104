# A mutex with priority inheritance let two pthreads in

**How it showed.** Two pthreads each added 10 to a total under such a mutex, and the job succeeded with 10.

**Found by.** A later independent audit.

**Cause.** `FUTEX_LOCK_PI` failed with `ENOSYS`, and glibc takes nearly every error from it for success.

**Fix.** The worker keeps these mutexes as the kernel does. An unlock, or the owner's death, hands the mutex to the fibre that has waited longest.

**Test.** `tests/cases/promises/inheriting-mutex-does-not-exclude.py`, and `tests/cases/programs/pthread-corners.py`.

**Cost.** The record changed.
