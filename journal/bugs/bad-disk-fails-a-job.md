# A machine's faults used up a thread's 25 losses

**How it showed.** One node's disk dropped long writes. Each move onto it lost the thread, which was restored from its other holder. The 25th failed the job, and the error blamed the program. So did 25 kills of its worker from outside.

**Found by.** An independent audit.

**Cause.** Nearly every loss was told to the directory in the same words as a crash of the worker. The bad disk was also chosen as a holder again at once.

**Fix.** These no longer count: a failed read of a checkpoint, a replay that gives way, a signal that the sandbox does not let a worker send, and a worker's death on a node that has lately found a damaged file. A loss that is told again keeps its cause.
Taking the worker's word for damage was rejected, since a hostile one could then crash for ever. A worker that misses a deadline still counts, for the same reason, and the error names both possible causes.

A disk is bad once it has lost three copies of one thread in a row. Counting all lost copies was rejected, since one accident can cost hundreds. The leader tells every node which disks are bad, hung or failing, and those hold copies only if no other machine can.
Refusing their writes instead would have stopped every checkpoint on a cluster of two.

**Tests.** `bad-disk-fails-a-job.py`, `bad-disk-is-chosen-again.py` and `killed-workers-fail-a-job.py` in `tests/cases/state`.

**Cost.** A bad disk is tried afresh after an hour, or when its node restarts.
