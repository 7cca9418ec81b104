# A thread's CPU clock counted other tenants' time

**How it showed.** With `--cgroups`, three tenants on one core were told of 29 s of CPU, and had used 10 s.

**Found by.** An independent tester of moves and recovery.

**Cause.** The clock counted the time for which the thread had a runner, even while the kernel ran others.

**Fix.** After a stretch of over 0.5 ms the runner asks the kernel what it has used. They are now told of 9.7 s for 9.8.

**Test.** `tests/cases/continuity/cpu-clock-counts-other-tenants-time.py`.

**Cost.** At most one more system call in 0.5 ms. That was not timed.
