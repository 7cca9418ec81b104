# Defragmenting etcd

When etcd reached its quota, every supervisor defragmented its member at once, even one that was still joining. An independent review found, by reading, that etcd before 3.4.38 can corrupt a file that is
defragmented while a snapshot is applied. That corruption was not reproduced here.

A supervisor now watches for the alarm only once its member votes, and makes a linearizable read through that member just before it defragments.

| how to take turns | verdict |
|---|---|
| A lock in etcd | Impossible: etcd refuses every write during the alarm. |
| A delay by index | A guess at how long a defragmentation takes. Not built. |
| **One bit in each supervisor's report** | Chosen: Lamport's one-bit mutual exclusion. The alarm is cleared once none that is heard wants a turn. |

A supervisor that cannot be heard holds nobody up, or a dead machine would keep the catalog full. So two that are cut off from each other may overlap.

A check on real members, that their logs show no overlap, was tried and dropped: it passed on the old code too, with the 16 MiB files that a test can fill. The turns are checked instead in all 59,049 orders of ten steps.

A second try works, because `strace` makes each of etcd's renames take a second (`control/defragmentations-take-turns.py`). It fills etcd twice, once while a member joins, and reads etcd's own logs.
With the guard, five defragmentations overlapped neither each other nor a snapshot. Under 7a560f1 two overlapped. That run had none during a snapshot either, so that half of the check has never been seen to fail.
