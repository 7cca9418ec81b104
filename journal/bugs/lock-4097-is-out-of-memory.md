# The 4,097th shared mapping was out of memory

**How it showed.** 5,000 of `multiprocessing.Lock` could not be made.

**Found by.** An independent tester of ordinary programs.

**Cause.** The list of shared mappings was not charged, so it had a low limit of its own, and no notice.

**Fix.** Each entry is charged to the thread, at a fork too, so the only limit left is Linux's. The limits on descriptors, open files, epoll watches and locked ranges have notices and are in the manual.

**Test.** `tests/cases/programs/lock-4097-is-out-of-memory.py`.

**Cost.** 256 bytes of quota for each mapping. The list is searched from end to end.
