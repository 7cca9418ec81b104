# A new job waited for what another had lost

**How it showed.** A controller restarted and a node died. A job that was admitted in between then waited for ever for quota, where it should have been refused.

**Found by.** The suite, in one run of `quota_is_neither_forgotten_nor_leaked_when_the_controller_and_then_a_node_die`.

**Cause.** The new job had ranks placed on the dead node, which had never reported. So it shared in the bound on what unseen threads may have held, and might wait for that much. That this caused that run is inferred from its log.

**Fix.** A job that this leader admitted has no unseen losses.

**Test.** `a_job_that_the_new_leader_admitted_waits_for_nothing_that_others_lost`.

**Cost.** None.
