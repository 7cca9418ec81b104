# A tenant's neighbour paid for its checkpoints

**How it showed.** On two nodes that offer all their cores, the nodes used 0.43 CPUs on one tenant's checkpoints. A neighbour that only computes got 0.78 CPUs, where it was due 0.94.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A node counts work at list prices, and scales that down to its own CPU time in the same tenth of a second. A batch of checkpoints takes a second or so, and is counted when it ends, so most of its time was charged to nobody. The tenant also kept its whole allowance, however far past it the work went.

**Fix.** The work and the CPU time are compared over some seconds. The allowance shrinks as it is passed, and a tenant that spends twice as much pays for everything. The neighbour now gets all that it is due.

**Test.** `starved/neighbour-pays-for-checkpoints.py`, and `work_that_is_counted_when_it_ends_is_charged_for_all_the_time_that_it_took`.

**Cost.** On a full machine the workers of a tenant with heavy checkpoints get less: 0.5 CPUs here, where they had 0.67.

**What is left.** `starved/checkpoints-eat-shares.py` asks that both tenants' *workers* get 0.9 CPUs of the 2. That leaves 0.2 for copying, sending and writing 120 MiB a second twice over, which takes 0.45.
No division of the CPU can pass. Only checkpoints that cost less than half as much could, or late ones, and `--checkpoint-every` is a promise too.
