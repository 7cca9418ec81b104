# A thread kept moving among equally crowded nodes

**How it showed.** On the model, one thread had four nodes that each delivered half of what they offered. It was moved from one to the next for ever.

**Found by.** A developer, by reading.

**Cause.** A node's estimate of its capacity crept back to what it offers whenever no worker was short. That includes a node with nothing to run, so the node that the thread had left always came to look better.

**Fix.** The estimate creeps up only while busy workers get all that they are due, or if the machine's idle time cannot be read. An idle node's estimate still rises as soon as its machine shows idle time.

**Test.** `a_thread_stays_put_among_nodes_that_are_equally_crowded`.

**Cost.** On a machine that strangers keep full, a node with little to run keeps its low estimate until it has work again. That was not measured.
