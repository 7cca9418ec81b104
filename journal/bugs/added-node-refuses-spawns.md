# Adding a node made a small tenant's spawns fail

**How it showed.** Eight jobs of four ranks were admitted to one node. Three nodes were added, and the next spawn was refused, far within the tenant's quota.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A job counts for a worker on each node that it could be on. Each new node added one to the tenant's allowance, and one for each wide job to its count. Losing a node could do the same to many narrow jobs.

**Fix.** Each job's record keeps the number of nodes that there were when it was admitted. A spawn is refused only if the tenant's jobs are past the allowance at the present size and at each of those. A larger cluster gives no single node more
of those jobs' workers. New jobs are still judged by the cluster as it is.

**Test.** `a_node_that_is_added_takes_no_spawn_from_jobs_that_run_already`, which also changes the leader.

**Cost.** The catalog's record of a job has a new field.
