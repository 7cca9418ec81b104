# Nothing slow under the leader's lock

## The problem

Every decision, even a heartbeat, could run a plan under the leader's one lock, and one task took all nodes' calls in turn. At 1,000 nodes a decision took up to 1 s, and healthy nodes lost their leases.

## Planning

The planner keeps accounts and forecasts from one plan to the next, and placing a thread reads them. Only the last of these was built.

| design | why not |
|---|---|
| Copy the planner's input for each plan. | The copy grows with the threads, and would be made under the lock. |
| Two planners, one to plan and one to place. | Every report would be taken in twice, and homes and orders copied between them. |
| **Lend the planner to a kernel thread, and queue what it misses.** | New threads, and most requests of the API, still wait for the plan. Heartbeats and syncs do not. |

The queue is played to the planner before anything is read from it. That is also the check: a node that has left or a job that has ended withdraws its orders, as it always did.
A heartbeat that comes during a plan gets no weights or orders, and the node keeps the last. A cached list would not do, since it could name an order that the node has finished and forgotten.

## Leases

Leases have their own lock. The sockets and the catalog's beats run on kernel threads that never take the leader's. A node already sends a second heartbeat when the first is overdue, so that one is given a lease alone, and the first still brings the advice.
A timer that answered the first would have thrown its advice away, and an overloaded leader would then never have advised anybody.

## Reading the catalog

A read of 256 chunks could be 128 MiB, and was sent to another member after 150 ms, and again, while the first went on. A read is now 8 MiB at most, and is not repeated while its reply is arriving.
Over links of about 30 MB/s, a catalog of 48 MiB used to cross 4.7 times. Its test now demands under 1.5.

## What is left

`spike-1000` was cut to 300 nodes and 60,000 threads, and run on 10 cores. That was too few: 1,000 tasks wanted them, 350 leases were lost, and no job ended in time. So it says only where the controllers' 0.7 CPUs went.

| work | part of the samples |
|---|---|
| Placing lost threads, under the lock. Nearly all of it surveys the cluster anew for each job, and again each time that the count of its threads doubles. | 13% |
| Advising nodes, under the lock | 5% |
| Describing jobs and nodes for the API, under the lock | 5% |
| Planning | 2% |
