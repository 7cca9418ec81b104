# A file's cache took the program's memory

**How it showed.** After random reads of a file that was then closed, 150 MiB of a quota of 300 MiB were refused.

**Found by.** An independent tester of the queue.

**Cause.** The cache shrank only when its own growth was refused.

**Fix.** Before a thread is refused memory, it stores what its cache has changed, frees every frame, and makes the call again. That follows from the logged refusal, so a replay does the same. Another thread's cache does not yet give way.

**Test.** `tests/cases/files/file-cache-takes-the-programs-memory.py`, `tests/cases/files/changed-cache-makes-way-in-a-replay.py`.

**Cost.** A refused allocation empties the cache.
