# One job's cache of a file had another refused memory

**How it showed.** Under a quota of 300 MiB, a job read a large file at random, closed it and slept. A second job was refused 150 MiB.

**Found by.** An independent tester of files.

**Cause.** A cache lies in its thread's memory, and shrinks only by that thread's own calls.

**Fix, in part.** Closing a file frees its clean frames, until the cache has an eighth of the memory that the thread could have, or 16 MiB.

**What is left, and why.** The cache of an open file, and changed frames, still stay (`open-files-cache-takes-another-jobs-memory.py`). Freeing a frame changes later addresses and charges, so a replay must do it at the same point. A recall from outside would need a checkpoint in the middle of any blocked call, as a preemption has between calls. That was not built.

**Test.** `tests/cases/files/cache-takes-another-jobs-memory.py`.

**Cost.** A program that opens such a file again reads more of it from the disks. It applies to new jobs only.
