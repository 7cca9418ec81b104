# A restore can fill the nodes' disks

**How it showed.** Large files took 60% of the disks at the backup, and others had since taken their place. After the documented restore, no node had room to start.

**Found by.** An independent tester of the stores and the operator's tools.

**Cause.** A node keeps its volumes, since they may be last copies, and takes in the whole archive before it joins.

**Fix.** This bug is open. Nothing is lost, and the steps now say to move `volumes` aside if both do not fit. A fix would have nodes serve an archive where it lies, and was not built.

**Test.** `tests/cases/operator/restore-fills-the-nodes-disks.py`, which is expected to fail.

**Cost.** None.
