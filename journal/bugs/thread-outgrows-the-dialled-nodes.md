# A thread that outgrew every node that could be dialled waited

**How it showed.** A thread asked for more memory than any node had, except one that [nobody could dial](node-that-nobody-can-dial.md). The job needed no mail, so it could have run there, but it waited.

**Found by.** A developer, by reading.

**Cause.** A move is dialled by its source, and the planner sends nothing to such a node.

**Fix.** The leader names such a thread to its node, which [suspends](full-workers-block-a-drain.md) it: it takes a checkpoint and is given up. The leader then has the large node restore it, which needs only that node's own calls.
The thread was blocked in its allocation, so no work is lost.

**Test.** `tests/cases/promises/thread-outgrows-the-dialled-nodes.py`.

**Cost.** It counts as a recovery, and a job that recovers as a whole rolls back to a fresh cut. Mail for the thread waits until its node is mended, and `jobs` says so. `JobAdvice` has a new field.
