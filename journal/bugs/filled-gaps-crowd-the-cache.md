# Filled gaps overflowed a cache that had held all that a program used

**How it showed.** Without userfaultfd, on a node of 256 MiB, a program read 95 of 8,000 columns of a mapped matrix in 25 s. It had taken 4 s for all.

**Found by.** An independent tester.

**Cause.** A fix had begun to fill the gaps between blocks at half the limit on mappings, whatever the room. The cache was then emptied in every round.

**Fix.** Once it has been emptied for want of room, gaps are filled only at the limit itself.

**Test.** `tests/cases/programs/filled-gaps-crowd-the-cache.py`.

**Cost.** None is known.
