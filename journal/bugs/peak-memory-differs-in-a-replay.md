# The peak of memory differed in a replay

**How it showed.** A program that printed `ru_maxrss` failed after a crash, if its memory was tight.

**Found by.** An independent tester of large files.

**Cause.** The peak was sampled at each try of a call, and a write could block while its cache was at its largest.

**Fix.** It is sampled when a step is over, at the same place as notices are released.

**Test.** `tests/cases/files/peak-memory-differs-in-a-replay.py`.

**Cost.** Memory that one call takes and frees again is not in the peak.
