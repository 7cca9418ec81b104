# Joining a short child

Four ranks that each spawn and join two children of 5 ms use 5.06 CPUs natively. On three nodes of 2 CPUs, with the cluster
to themselves, they used 2.6 to 2.9. A trace of the nodes showed a round of about 25 ms.

| step | ms |
|---|---|
| The parent's log is synced and the directory records the child, for one child and then for the other | 4 to 5 |
| The children run, and wait for runners | 6 to 9 |
| Each exit is checkpointed, its holders are recorded, and then the exit is | 8 to 10 |

## What changed

**The parent hears of an exit at once.** The exit is a message like any other, and leaves only when the log before it is safe. If the
child's node crashes before the exit is recorded, the child is restored, does the same again, and its messages are dropped as repeats.
The wait for the directory was there for quota: a program at its quota may spawn again as soon as a join returns.

That still holds. A node lets the parent hear early only while it has leased threads to spare, which a tenant near its quota
never has. A refusal waits for a recall of every lease, and a node does not answer a recall until its joined children's exits are recorded.
Children that hold files, or have run for over half a second since their last checkpoint, take the old way.
One thing is weaker: a joined child that a crash brings back counts against the quota again, for the moment that it runs. That proved to be
[a bug](bugs/joined-child-takes-quota.md), so now only tenants with no quota hear early.

**Those exits are saved in batches,** 50 ms apart, since nobody waits for them.

**One log write covers a batch of spawns.** The log waits until the parent blocks, or for 0.7 ms.

**The planner gives such a job a weight on every node.** It went by where the children were at the moment of the plan, and a node that
had none then gave the next five a fortieth of its CPUs.

On VMs of 8 cores, the job alone now uses 2.7 to 3.2 CPUs, which is hardly more than before. With exits saved at once it was 3.2 to 3.7, and no better beside a spinner.
Beside the spinner of `share-spawners` it gets 2.7 to 3.2 CPUs, where it got 2.0 to 2.4, but [other changes](lending-gaps.md) share in that.
The batches were kept for the commits that they save, which were not counted.

## What that left

A child still starts about 4.5 ms after its spawn: 1.5 for the log, 2.5 for the directory and 0.5 for its birth. Children are also
heaped up, at times eight on one node and none on another, because the planner places them by a survey that still counts
those that have exited. Keeping them beside their parents, or ignoring their parents, changed nothing that we could measure. A node that
has no parent on it has no lease, so its children take the old way.

To come near the native figure, a child must start on its parent's node before the directory has heard of it.

`starved/spawner-waits-for-the-runtime.py` has one parent with one child of 5 ms at a time, and asks that the job use 0.9 CPUs. That leaves 0.55 ms for a spawn and a join, and they take about 9.
The job is not short of CPU: its neighbour gets only what it leaves, so no weight or placement helps. A child may run only once its parent's log is synced and the directory has recorded it, and those two waits for a disk alone take 4 ms.
To pass, a child would have to run before it is recorded, and be undone if that fails.

## Inline children

| option | verdict |
|---|---|
| Make the four writes faster | One `fdatasync` is over the whole budget. |
| Start the child at once, and let its records follow | Not built. Each round's records wait for the last round's, so the backlog grows, and every child still costs a checkpoint and three commits. Parent and child would also have to roll back together. |
| Promote a running child when it needs the directory | Not built. It needs addresses that are reserved everywhere, and a handover inside the worker. |
| **Run the child where nobody can see it, and log its mail as one entry of its parent's. Throw it away if it wants more** | Chosen. The directory, moves and recovery do not change. |

Since the child never leaves its worker, it needs no extent and no dirty tracking. The parent keeps what an ordinary spawn would have kept, so a capture, a move or a crash simply makes an
ordinary child of it. Its quota is a loan that is returned only once the log is safe, which is what [the earlier shortcut](bugs/joined-child-takes-quota.md) lacked, so tenants with quotas gain too.
A parent tries it after two quick joins, and may waste on children that are thrown away only what it has saved, and 0.25 ms more for each short child.

On a crowded machine, with two nodes:

| | before | inline | and with [the template](cheap-threads.md) |
|---|---|---|---|
| spawn and join, one at a time | 6,160 µs | 640 | 330 |
| the same, 100 at a time, which do not run inline | 580 | 630 | |
| the case: CPUs, of one that is due | 0.57 | 0.99 | |
| `share-spawners`: `net_error` | 0.82 | 0.18 | 0.08, once the planner knew that a parent can want several CPUs |

The case's program had lacked `tw_main`, so each child ran `main` and spawned the next, and none computed. The figures above are with that mended.

**What the simulated faults found.** Both would have needed a crash at one moment.

- A parent that had moved sent an ack to a child that had ended inline. Its node would remember that there is no such thread, though a crash could still make one. The parent's record now lists those children.
- Of two inline children, the first ended and the second was thrown away. The second took the first's ordinal once its own spawn was in the safe log, but the first's end was not. After a crash the first counted as recorded. It showed in seed 590, and 4,000 pass now.

**What real faults found.** Under a quota with nothing to spare, one run in eight had a spawn refused. By reading, another parent had taken a loan while the recall ran, or just after. Now every loan holds up a recall, and one that is newer starts another.

**What is left.** A child that prints, spawns, talks to a third thread or waits for an answer takes the ordinary way, and so do batches of more than 32, and those that other nodes would finish sooner.

## Wide batches

`spawn-round-trips` has batches of 33, and a loan covers 32. The last spawn threw the others away, so no batch ever ran inline. A larger loan would only have moved that edge.

Now a spawn waits while the loan is full, so a batch of any width runs in turns. The log has each child's end before the spawn that takes its place, so no crash can bring back more children than the loan covered.
A batch runs inline while its node gets through it sooner than the ordinary way would, which takes 10 ms and 0.25 more for each child. One slow child used to end that for a wide batch, so the mean is now taken over a batch.

On two nodes of 2 CPUs, three runs in turn, in a crowded machine. The children's work is nominal, since its calibration varied.

| | 0.3.0 | after |
|---|---|---|
| a batch of 33 children of 0.4 ms, in ms | 32, 34, 47 | 15, 20, 16 |
| a batch of 200 of 0.1 ms | 133, 148, 201 | 58, 86, 62 |
| one child of 1 ms that sends a message | 0.5, 1.5, 0.8 | 1.6, 1.4, 1.1 |
| one that also waits for an answer | 8.3, 8.5, 14.8 | 9.7, 14.7, 11.3 |
| `spawn-round-trips`, shortened four times: thousands of pages of work | 227, 229, 218 | 489, 420, 395 |
| the CPUs that it got, of 3 that are due | 1.40, 1.51, 1.58 | 1.84, 1.77, 1.68 |

**It still misses P4,** with a `contended_error` of 0.37 to 0.42. The job is due more than a node has, and a batch is over before another node could begin.

The price is paid by a parent that has had short children, and then spawns over 32 that wait for a later message. It stands still for 0.3 s until they are thrown away, and that waste sends its next 40,000 children the ordinary way.

**Children that wait for an answer were left as they are.** Their parent would have seen their mail, so they could no longer be thrown away. To become an ordinary thread, such a child must keep its addresses and its log,
since a second run elsewhere may send other bytes. So a loan would have to include extents, and a spawn would have to carry a log to the child's holders.
