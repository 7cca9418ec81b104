# In two cases the planner makes no room that it could make

This bug is open.

**How it shows.** With no fault, a job fails after a minute for want of memory that the cluster has.

- A thread's message does not fit on its node, and the link is so slow that its move would take minutes. No move is ordered.
- A growing thread fits only on one node, which lacks room even for its present size. It is moved to a node that is too small, or not at all.

**Found by.** An independent tester.

**Cause.** Neither was traced. By reading, a move's price grows with the square of its time, while that of a shortage is fixed. And [an outgrown thread](no-room-is-made-on-a-larger-node.md) has room made for it only once it is on the larger node. No fix has been tried.

**Test.** `tests/cases/promises/dear-move-fails-a-message.py` and `outgrown-thread-goes-to-a-small-node.py`, which are expected to fail.
