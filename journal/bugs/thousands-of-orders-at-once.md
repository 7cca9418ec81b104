# Thousands of orders at once cost healthy nodes their leases

**How it showed.** In `spike-1000`, on an idle machine of 32 cores, 366 leases were lost with no fault. In a second run the nodes' streams used up the
machine's 32,768 process ids, and only 16 threads moved.

**Found by.** A developer, in a run of the project's own scenarios or campaigns.

**Cause.** Each node bounds its own streams, but nothing bounded the cluster's. Every plan added orders to those that were still open. All moves pass through the leader,
so its queue grew until heartbeats waited for longer than a lease, and each lost node gave it more to do.

**Fix.** While 800 orders are open, the search moves only threads that must move: those on a node that is draining or out of memory (`planner/allowance.rs`).
A review found that one tenant's slow orders could then stop all other tenants' moves, so 200 more are divided among the tenants.

**Test.** `a_very_large_cluster_has_a_bounded_number_of_orders_open_and_still_shrinks`, in the scheduler's stories. The reserve has a unit test. Before it was added, in one run of `spike-1000` each with bounds of 200 and 800, no lease was lost,
and the machine had at most 14,000 kernel threads.

**Cost.** In a cluster of more than some hundreds of nodes, a borrower shrinks in several waves. No format changed.

**What is left.** On a host that took a tenth of the machine's time, a later run still lost 218 leases. Heartbeats wait in one queue with the directory's requests (`controller/src/port.rs`), and serving them first has not been tried.
It is not a simple reordering: a recall of quota takes a sync that follows a node's second heartbeat as its answer, so a heartbeat must not overtake its own node's sync.

The jobs of `spike-1000` still do not end within its limit, because the last threads first run after about 145 s. They were as late in a run with no moves at all, so moves are not the cause.
A node there has 12 ms of CPU a second for 200 threads. We suspected that threads which wake go ahead of those that have yet to start, but both join the same line (`worker/src/runtime/run_queue.rs`). The cause is not known.
