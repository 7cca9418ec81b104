# Children that had exited kept their places

**How it showed.** In an independent audit a rank spawned and joined two children, over and over, beside a borrower. One node had room for both, yet a child kept going to a node of half a CPU,
and its parent waited for it. The tenant got 33% too little.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A parent [hears of an exit](../short-children.md) before the directory does, so its next children were placed while the last still counted. And the demand that such a job had lately had was spread over
whatever threads it had left, so the waiting parent counted as busy too. The best node thus looked full.

**Fix.** A node names the children that have exited in its next `Sync`. For placing a child of a job whose threads come and go, the planner counts unfinished children, and does not go by old reports. The error is now 3%.

**Test.** `the_next_children_get_the_cpus_of_those_that_have_just_finished`. `scenarios/share-wrong-node.toml` shows it on real processes.

**Cost.** The wire format changed: `Sync` has the field `finished`. A node may send one more `Sync` when a child exits.

**A bug that the fix caused.** The node added to its list of finished children each time that a worker announced an exit, so a hostile worker could make it grow without bound by repeating one.
The list is now a set. The test is `a_worker_that_repeats_an_exit_adds_nothing_to_the_next_request`.
