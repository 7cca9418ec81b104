# `setrlimit` reported success and did nothing

**How it showed.** A program raised its stack's limit to 256 MiB, was told that it had, and overflowed at 16 MiB.

**Cause.** The call always returned 0.

**Fix.** As on Linux, a hard limit cannot be raised. The call fails with `EPERM`, and is named on standard error. A pthread can have a larger stack.

**Test.** `tests/cases/promises/raised-stack-limit-is-ignored.py`.

**Cost.** None.
