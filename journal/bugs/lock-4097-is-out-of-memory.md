# The 4,097th shared mapping was out of memory

**How it showed.** 5,000 of `multiprocessing.Lock` could not be made.

**Found by.** An independent tester of ordinary programs.

**Cause.** A process could have 4,096 shared mappings.

**Fix.** It can have Linux's 65,530, and a notice names that limit.

**Test.** `tests/cases/programs/lock-4097-is-out-of-memory.py`.

**Cost.** Their list is in the record, and is searched from end to end.
