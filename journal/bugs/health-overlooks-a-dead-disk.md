# `health` said that a machine might be lost while a holder's disk was dead

**How it showed.** The disk under the second copy of a sleeping thread died, and its node stayed up. `health` had status 0, so the other holder was replaced. The job could never be restored.

**Found by.** An independent tester.

**Cause.** A node learnt of a dead disk only when something wrote to it, and never told the leader.

**Fix.** A node that holds copies writes, syncs and reads back a small file every five seconds (`node::disk_probe`). If that gives an I/O error, `health` names the node, and the node soon tells the owners to make their copies again elsewhere.
If it never returns, the disk counts as hung after the usual 30 s. A full disk is no failure.

**Test.** `tests/cases/control/health-overlooks-a-dead-disk.py`.

**Cost.** One small sync every five seconds on each such node. `health` still overlooks a disk that died in the last five seconds, or hung in the last 35. A node's report has one more field.
