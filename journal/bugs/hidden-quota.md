# A node did not notice a quota of CPU, and lent a starved worker's CPU

**How it showed.** An independent audit held nodes to 70% of what they offered, by a cgroup that they could not read. A tenant of one thread got 48% too little, beside a borrower. Where the
nodes could read the cgroup, a tenant of short jobs still got 34% too little.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A node that saw no throttling took its machine's idle processors for its own, and handed out more than the quota. The kernel then stopped all its workers alike, whatever their rates.
And a starved worker's wait looked like a gap, which was lent in the idle class. That class yields a core, but not a quota, so the loan kept the gap open.

**Fix** (`governor/quota.rs`). A quota is also known by its effect: the node's main thread and its workers wait, by the kernel's count, while processors stand idle. The node then hands out up to 3% less
than it has been seen to get, less its own use, and lends nothing. The errors above are now 4% and 7.5%.

The first versions wore a node's capacity down to half, once under bursts of checkpoints and once on a busy host. So the estimate of a quota never sinks. It is dropped if workers starve well below it, or after a minute
without a sign of it, and time that the host has stolen is no sign.

**Tests.** Four in `governor/tests.rs`, from `a_quota_that_cannot_be_read_is_noticed_and_divided_by_weight` on. `scenarios/share-hidden-quota.toml` and `share-lent-quota.toml` show it on real processes.

**Cost.** Under a quota 1 to 3% more stands idle. The node's own work no longer starves there, so checkpoints come on time and take more from the workers: `share-own-work` wrote 4.2 GiB
where it wrote 2.8, and its tenants lack 24% where they lacked 16%.

**A bug that the fix caused.** Strangers that come in bursts also keep threads waiting beside idle processors. A node with one busy thread took that for a quota and reported less capacity,
so the planner moved the thread to an idle node, where the same happened. On crowded cores, with `/proc/stat` made to show idle time, the thread moved four times in 35 s, where it had never moved before quotas were inferred.
Waits are now a sign of a quota only while more than one thread wants to run, since a lone thread has no share to protect. The test is
`a_lone_thread_that_waits_beside_idle_processors_does_not_lower_its_nodes_capacity`. The cost is that a node with one thread does not notice a quota that it cannot read.
