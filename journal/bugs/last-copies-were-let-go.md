# `drain`, `health` and `forget` each let the last good copy go

**How it showed.** `drain` returned while the other nodes were down, while its own node was silent, or while a copy was on its way to it. New files landed only on drained nodes. `health` counted a dead or read-only disk that held only large files. `forget` counted a holder that was down, or a rotten copy. Each time a finished job's file went with the machine.

**Found by.** Independent testers of files and of the operator's tools.

**Cause.** Each command counted copies in its own way. A drain counted only those that could be placed better at that instant, so "nowhere better" meant done. Disks without checkpoints were never probed.

**Fix.** One rule, in `protocol/src/holders/leaving.rs`: a copy counts if it is sound, on a working disk, and on a node that is up and stays. Placement always keeps one copy on such a node, a repair is judged again when it ends, and a drain waits for arriving copies. Before a node goes with its copy of a volume, the other is read back.

The first form of the rule made `health --wait` wait for ever once one of two nodes was drained. Now a readable copy will do as the second, but only if the cluster has no second machine that stays, up or down.

**Test.** In `tests/cases/operator`: `drain-overlooks-an-arriving-copy.py`, `drain-returns-with-the-only-copies.py`, `health-overlooks-a-read-only-disk.py` and `forget-counts-a-holder-that-is-down.py`. In `tests/cases/files`: `drain-returns-with-files-left.py`, `new-files-land-only-on-drained-nodes.py`, `health-trusts-a-dead-disk.py` and `forget-trusts-a-rotten-volume.py`. `crates/sim/tests/leaving.rs` runs the rule under overlapping drains, repairs and faults. Three older tests expected `forget` to take one of two holders that were both down, and now expect a refusal.

**Cost.** `forget` needs `--force` more often, and can take several tries while large volumes are read. A write fails with `ENOSPC` if only drained nodes have room.
