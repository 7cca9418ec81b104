# A worker that was slow to answer held up other tenants' restores and moves

**How it showed.** One tenant's workers did not answer while a node was lost. Other tenants' threads were not restored until those workers had been killed, and a worker that
answered just in time could go on like that. The same went for moves, once one tenant's held all of a node's lanes.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A batch of restores mixed tenants and went thread by thread, and a node's six batches and its lanes went to whoever came first.

**Fix.** As for checkpoints: a batch has one tenant's threads, the tenant with the fewest under way goes next, and one that has none may always begin one. A tenant with no lane may always open one, at either end.

**Tests.** `workers_that_stall_their_restores_hold_up_nobody_elses`, `a_tenant_whose_moves_hold_every_lane_leaves_one_for_another` and `a_tenant_that_holds_every_incoming_lane_leaves_one_for_another`.

**Cost.** The bounds on batches and lanes rise by one for each tenant.
