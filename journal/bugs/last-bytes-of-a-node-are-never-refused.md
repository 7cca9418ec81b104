# A request just under a node's capacity is never refused (open)

**How it showed.** The only job of an idle cluster grew by 1 MiB at a time. After 140 s and 150 moves between empty nodes it still waited. That was on nodes of 128 and 260 MiB, and on nodes of 1 and 2 GiB without userfaultfd.

**Found by.** An independent test.

**Cause.** A node refuses only a charge above its capacity, but it grants only what fits beside its overhead, which the thread's own worker brings to every node. The planner calls such a request hopeless once nothing has helped it for a while. By reading, each move starts that clock again, since it is kept by node.

**Not fixed.** No attempt was made. The clock should follow the thread.

**Test.** `tests/cases/limits/last-bytes-of-a-node-are-never-refused.py` is expected to fail.
