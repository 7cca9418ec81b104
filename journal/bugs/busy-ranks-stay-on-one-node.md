# A job's busy ranks stayed on one node

**How it showed.** Of 24 ranks the first 8 computed, all on one node. Their tenant was 56% short for good.

**Found by.** An independent tester of fair shares.

**Cause.** Spreading counts threads, busy or not, and the other rules left spread jobs alone. A node also chose the threads for an order with no regard to their work.

**Fix.** [The last rule](../redress.md) goes by demand. Where some of a worker's threads always sleep, its node names the others, and orders name them too.

**Test.** `tests/cases/shares/busy-ranks-stay-on-one-node.py`, and `sleepers-move-in-place-of-busy-ranks.py` beside it.

**Cost.** That of [the last rule](../redress.md). A worker counts the time of 64 threads, so among more than that the busy ones may go unnamed.
