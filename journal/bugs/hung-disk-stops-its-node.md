# A hung disk stopped its node, and threads on other nodes with it

**How it showed.** A node's file system was frozen, and the node was then given a new job. Threads on healthy nodes, which kept their second copies there, waited in `checkpoint` until the thaw.

**Found by.** An independent tester.

**Cause.** The node created the new program's file on its main thread, which then stopped, with [the watch on the disk](hung-disk-stops-checkpoints.md). Its connections stayed alive, and an owner never gave up a save, even to a node that was shown as down.

**Fix.** The file is created on another thread, under the watch. [Other calls](hung-disk-costs-its-node-the-lease.md) were moved later. Owners now break off their saves to a node that is down (`node/src/replicas/saves/abort.rs`).

**Test.** `tests/cases/state/hung-disk-stops-its-node.py`. `stopped-holder-keeps-its-streams.py` shows the second part.

**Cost.** None is known.
