# Stepped ranges that interleave were refused

**How it showed.** `--array 0-20:10,5` was refused with "name each index once".

**Found by.** An independent tester of the queue.

**Cause.** Only the ranges' ends were compared, because finding a task's position counted on ranges that lie apart.

**Fix.** Ranges that interleave are compared by their indices, and positions are found in a sorted list of those. Other arrays keep each range's first position. Neither is stored.

**Test.** `tests/cases/queue/stepped-ranges-are-refused-as-overlapping.py`, and `many-ranges-slow-the-leader.py` beside it for the positions.

**Cost.** An array whose ranges interleave takes four bytes of the leader for each task, which count against its tenant's part of the catalog.
