# Tenants that nap were paid for their naps

**How it showed.** In an independent audit a thread that worked and slept by turns of 0.29 s got 18% more than its share, while the planner thought it 6% short. `share-sleepers` missed by 13%.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.**

- The account averaged demand over a slice of 100 ms before it took the share. A tenant that wants twice its share was thus due all of it for a slice in which it was half asleep. Nodes also dated every waking too early.
- All threads wait once for a periodic checkpoint. That made the job look coupled, and a coupled job's demand is a slow mean, which lasts through naps.
- A tenant that had woken on one node had the least weight on the others until they reported.
- A brief job's last reading is of threads that have finished, and its tenant's next job was expected to be as idle.

**Fix.** A slice is divided where demand changed, and a waking is dated by the worker's busy time. A job that is older than 10 s needs five times the evidence to become coupled. Sleeping threads keep their usual part of a node.
Only a job that lasted 3 s says anything of the next. The first error is now 3.5%.

**Tests.** `a_tenant_that_wakes_halfway_through_a_slice_is_due_its_share_for_half_of_it`, and the last two stories in `crates/scheduler/tests/fluid/readings.rs`. `scenarios/share-quick-naps.toml` shows it on real processes.

**Cost.** A job that turns to lockstep late is recognised after 5 s instead of 1.
