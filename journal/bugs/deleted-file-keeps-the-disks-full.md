# A deleted file kept the disks full, or a write never returned

**How it showed.** A thread of 200 MiB wrote until `ENOSPC` and deleted the file, and every later write failed too. In a job that recovers as a whole, a small rank's write to full disks never returned.

**Found by.** An independent tester of moves and recovery.

**Cause.** Only a checkpoint releases chunks, and the chunks had taken its room: a replica kept room for its own node's threads only, and at most an eighth of its disk. A refused write waited for a cut unless its own thread could not be saved, though any rank can hold a cut up.

**Fix.** Each batch names the size of the checkpoint that would release it, and replicas keep that free too, up to half of the disk. For a rank that is the cut's share of a disk. The leader tells a rank's node if any rank lacks room, and neither a write nor a sweep then waits.

**Test.** `deleted-file-keeps-the-disks-full.py`, `full-disks-hang-a-coupled-ranks-write.py` and `rank-too-large-to-save-hangs-a-write.py`, in `tests/cases/continuity`.

**Cost.** `ENOSPC` comes sooner by the size of the writer. Each batch of a rank that takes cuts costs one more question to the leader.

**What is left.** A thread that outgrows the free room after it has filled the disks still cannot release its chunks.
