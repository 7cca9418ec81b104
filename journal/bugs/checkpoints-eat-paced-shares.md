# Pacing left cores idle between checkpoints

**How it showed.** On two nodes of one core each, a tenant with frequent checkpoints got 0.88 to 0.91 of its CPU, the nodes' work for it included, and its neighbour 0.93.

**Found by.** The project's own case for nodes with cgroups, when run without them.

**Cause.** Workers were paced to what the node has left on average. Checkpoints come in bursts, in which workers get less than that, and a full machine never let them make it up.

**Fix.** A node that offers all its cores hands out such credit, up to as much as it spends on timed work, and at most a quarter more than its capacity. The tenants get 0.93 and 0.95.

**Test.** `tests/cases/starved/checkpoints-eat-paced-shares.py`. It and its twin now also demand that the neighbour's workers alone have their share. They once demanded that of both tenants,
which no scheduler can meet: the nodes use 0.5 of the 2 cores, and 1.5 is less than twice 0.9.

**Cost.** None that was measured.

**What is left.** The case passed nine runs on idle cores, with 0.91 to 0.93 for the first tenant. In the whole suite that tenant got 0.88 again, so the case is still expected to fail.
