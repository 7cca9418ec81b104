# An outage was owed to one tenant

**How it showed.** A fault campaign (`--changing --seed 8111`) missed P4 by 13.3%. After ten seconds in which nothing ran, the lightest tenant got three times
its share, and 0.68 CPU seconds too much in all. It never paid that back. Another campaign had 8.8% in the same way.

**Cause.** Threads with no node demanded nothing. Whoever kept one thread while the others' were lost was entitled to all that it wanted, was served
nothing while it was restored, and was repaid afterwards. This was inferred from a log of the planner's state in the second campaign.

**Fix.** For five seconds after a node or a leader is lost, ranks with no node demand what they did.

**Test.** `a_tenant_is_owed_no_more_for_an_outage_because_its_rivals_threads_had_no_node`. Without the fix, the light tenant is owed 0.70 CPU seconds.

**What a review found.** A new leader took ranks that had ended for lost ones, so their tenant was owed CPU that it could not use. It is now told of them
(`ranks_that_ended_before_a_failover_are_owed_nothing`). Living children still hide as many lost ranks, so the fix misses jobs that spawn.
