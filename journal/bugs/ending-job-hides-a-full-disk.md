# A job that was ending did not say that the controllers' disks were full

**How it showed.** With two of three controllers' disks full, a cancelled job said only that its files had yet to be delivered, and suggested `cancel --force`, which would have given them up.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** The reason for an ending job's wait took the place of the one about its output.

**Fix.** It gives both.

The wait itself is right. Output is confirmed only when a majority of the controllers have it, and none that was confirmed may be deleted to make room. So when most disks are full a job can only wait or lose its output.
One full disk of three holds up nothing, whether it is a follower's or [the leader's](leader-with-a-full-disk-leads-for-ever.md).

**Test.** `tests/cases/control/full-disks-hold-large-output.py` checks all of that.

**Cost.** None.
