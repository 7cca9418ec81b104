# A small job shared a core with a worker that could have waited

**How it showed.** In the full `spike`, the tenants whose jobs have one thread and last a second missed P4 by 14 to 18%. Their weights were right, and their rate was above one CPU. Yet many ran at half a CPU for most of their lives.

**Found by.** A developer, in a run of the project's own scenarios or campaigns.

**Cause.** The machine is nearly full, and the kernel often leaves two runners on one core, where it gives each half. A worker with many threads makes that up a moment later. A thread that is due a whole CPU never can.

**Fix.** While a node has a worker that wants more than its rate, those that want less than theirs are given a `nice` of -9. They still keep to their rates. The node's main thread is given the same for that time, since it must go ahead of every runner.
During the spike such jobs now get 0.99 CPU seconds in a life of 1.03 s, where they got 0.87 in 1.06.

**Test.** `a_worker_that_cannot_catch_up_goes_first_only_beside_one_that_can`. The effect shows only on real processes, in `cargo xtask bench spike`.

**Cost.** It needs root or an `RLIMIT_NICE` of 30, which the unit file in `deploy` gives. Without either, or if the node was started under `nice`, nothing changes. Other programs on the machine get less of a core that they share with such a worker.

**What is left.** Jobs that start in the first seconds of a handover take up to a second to start and to end. It seems to be the one disk that all the nodes and the controller share there. In a copy with 8 nodes,
such jobs stalled as long while other programs kept the disk busy, and not at all with the disks in memory, even with threads of the full size.
