# The leader's memory crept, because its spare kernel threads never ended

**How it showed.** An hour's soak failed: the leader's memory was 16, 22 and 26 MiB in its three thirds. The other 16 gauges were level, the nodes' memory among them.

**Found by.** A developer, in a run of the project's own scenarios or campaigns.

**Cause.** The blocks that grew were of every size up to 1 KiB, and had the mark of the allocator's cache for each thread, which holds up to 240 KiB. The leader had 49 kernel threads.
Each burst of writes to the disk adds threads to the pool for blocking work. A spare one ended after 10 s without work, but they take the work in turn, so a trickle kept them all.

**Fix.** A controller's spare threads end after 100 ms. The soak also watches the leader's kernel threads.

**Test.** `tests/cases/scale/leader-keeps-spare-threads.py`. Without the fix, 62 of a burst's 68 threads stayed. The hour's soak [has passed since](../past-scale-runs.md#the-soak).

**Cost.** A write after a quiet moment starts a thread. No format changed.
