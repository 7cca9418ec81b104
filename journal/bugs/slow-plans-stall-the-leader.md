# A slow plan, or a thousand waiting jobs, stalled the leader

**How it showed.** An independent audit filled a cluster with one-thread jobs until some hundreds waited. The leader then used a whole
core, healthy nodes lost their leases, and another tenant's job stood still. Any tenant could do this within its quota.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The next plan was due a fixed time after the last one *began*, and every decision planned if a plan was due. Once a plan
took longer than that time, each heartbeat paid for a whole plan. After every plan, each waiting job was tried again, and each try
surveyed the whole cluster. Every decision also walked the list of waiting jobs.

**Fix.** Planning and trying jobs again are background work, which is timed and may take a quarter of the leader's time
(`state/backlog.rs`). One decision places jobs for 10 ms, or for as long as its plan took. The jobs that are left wait in a queue for each
tenant, and the tenants take turns. A decision places only the threads that it has itself left without a node, so a heartbeat places none.

**Tests.** `tests/cases/scale/slow-plan-stops-the-leader.py`, `tests/cases/security/many-jobs-stall-the-leader.py`, and the unit tests in
`state/backlog.rs`. With 1,500 jobs the leader now uses 0.28 cores.

**Cost.** A plan that takes over 25 ms is made less often than ten times a second. When a tenant has a thousand waiting jobs, one of them
may wait some seconds for its next try. One plan and the placing of one job are still not interrupted. No format changed.
