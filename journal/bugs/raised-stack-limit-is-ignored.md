# `setrlimit` reported success and did nothing

**How it showed.** A program raised its stack's limit to 256 MiB, was told that it had, and overflowed at 16 MiB.

**Found by.** A later independent audit.

**Cause.** The call always returned 0.

**Fix.** A call whose soft limit is more than the thread has fails with `EPERM`, and is named on standard error. The hard limit and that of core files promise nothing, so any is accepted. Stacks have [since been given more room](stack-stops-at-16-mib.md).

**Test.** `tests/cases/promises/raised-stack-limit-is-ignored.py`.

**Cost.** A program that insists on a larger stack now stops at once, even if it would not have used it.
