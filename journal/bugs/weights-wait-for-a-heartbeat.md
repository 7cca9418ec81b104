# The owner fell short whenever a small job came or went

**How it showed.** In `spike` the owner fell below 90% of its share for a moment, at any time up to the spike's end. One such lapse sets `handover_s`, which was 7 to 59.

**Found by.** A developer, in a run of the project's own scenarios or campaigns.

**Cause.** When a small job starts on one of the owner's nodes, or ends on one of the borrower's, the nodes that they share must give the owner more. The planner works that out at once. But it told a node before its next heartbeat only if the node's division had changed by a fifth, and each of them changes by less. So the owner was short for a quarter of a second.

**Fix.** If the shared nodes together are to give a large tenant a thirtieth of its share more, they are all told at once. That does not hold during a handover, when every plan differs from the last. In a copy of the spike with 8 nodes, the owner fell short twice where it had seven times.

**Test.** `the_nodes_that_make_up_for_a_small_job_hear_of_it_at_once`.

**Cost.** A few more heartbeats for each small job. With a fortieth or a fiftieth in place of a thirtieth, `an_owner_of_a_batch_that_runs_down_keeps_its_share` fails, as it does with some other seeds either way.

**What is left.** The full spike still has late lapses: `handover_s` was 12 and 53 in two runs. Their cause was not traced.
