# An old static program had no clock

**Found by.** An independent test.

**How it showed.** In a program that was linked statically with an old glibc, the time was always -1, with status 0.

**Cause.** It calls the kernel's vsyscall page. The kernel shows those calls to seccomp, and not to Syscall User Dispatch, so the worker's filter refused them.

**Fix.** From behaviour V4 a second filter raises SIGSYS for the page's three calls, and the worker answers them as any other. It looks at the caller's address, because the worker's own calls must not trap.
It looks at the number first, so that the kernel still caches its verdict on other calls. It allows nothing new. Each such reading costs a signal.

**Test.** `tests/cases/work/old-static-program-has-no-clock.py`.
