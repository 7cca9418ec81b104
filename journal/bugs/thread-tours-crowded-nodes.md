# A thread kept moving among equally crowded nodes

**How it showed.** On the model, one thread had four nodes that each delivered half of what they offered. It was moved from one to the next for ever.

**Found by.** A developer, by reading.

**Cause.** A node's estimate of its capacity crept back to what it offers whenever no worker was short. That includes a node with nothing to run, so the node that the thread had left always came to look better.

**The fix that was tried.** The estimate creeps up only while busy workers get all that they are due, or if the machine's idle time cannot be read. An idle node's estimate still rises as soon as its machine shows idle time.

**Undone.** A fault campaign (seed 1124729098) then missed P4 by 19.2%. With that seed on a crowded machine, ten runs side by side with each build were 4 to 22% out with this fix and [its sibling](waiting-rank-loses-its-weight.md), 11.7% on average,
and 4 to 13% without, 9.2% on average. Five and four of them missed. That is weak evidence, and it does not say which of the two was to blame. But both bugs had been seen only on the model, so both fixes were taken out again, and **this bug is open.**
[A likely cause of that miss](ceilings-starve-light-tenants.md) has since been found elsewhere. This fix has not been tried again.

**Test.** `known_issue_a_thread_stays_put_among_nodes_that_are_equally_crowded`.

**Cost.** On a machine that strangers keep full, a node with little to run keeps its low estimate until it has work again. That was not measured.
