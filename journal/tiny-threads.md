# Tiny threads on a thousand nodes

**The problem.** The first runs of [the objective](one-objective.md) above 16 nodes never packed the borrowers, and healthy nodes lost their leases with no fault at all.

## What the runs showed

Both are of d7e763d9 with the objective on, on 32 cores of which the host took two to four.

| | `spike-1000`, seed 4245168741 | `spike-1000-faults`, seed 2089419876 |
|---|---|---|
| `contended_error`, `net_error` | 0.089, 0.34 | 1.0, 1.0 |
| healthy nodes' leases: late, lost | 377, 28 | 170, 6 |
| nodes of the owner, which is due 200 | 266 at first, and 470 in the end | 382, and 490 |
| nodes of the widest small tenant, which is due 10 to 14 | 38 | 228 |
| swarms that were taken for coupled jobs, by 90 s | 10 | 14 |
| moves a second while packing | 700 to 1,700 | 600 to 1,500 |
| `moves_per_thread` | 0.38 | 0.81 |

- **The machine thrashed.** About 400 tasks wanted 32 cores. The nodes' own processes went from 5 cores to 10, up to 376 nodes were late with their reports, and leases lapsed from 17 s into the spike.
- **A home shares its last two machines,** so 48 small borrowers left the owner about a hundred scraps. The term for unevenness then moved 6,000 of its threads.
- **Lost threads were placed one by one,** each on the best of 64 sampled nodes. A tenant that lost its 14 nodes came back on 200, and each of its workers used CPU that no weight holds back.
- **A new leader packed 4 of the 51 borrowers.** That was not traced, since they no longer have homes.
- **When the threads that compute had ended,** the planner chased the backlog of those that talk, with orders for 30,000 to 100,000 threads.

On the model the same planner packed in 9.9 s and never grew back. Homes went on binding beside 48 contenders, and a home need not be filled evenly.
A tenth of the size on 8 cores collapsed too: seed 2216561343 lost 12 leases, moved each thread 2.3 times, and ended no job in time. Its six tenants were each spread over most of the nodes.

## Whole nodes

To move one CPU's worth of these threads takes 30 s of CPU. No price that must be won back in 20 s describes that, and what the price would trade, the shared node, is the dearest thing there is.

| option | why, or why not |
|---|---|
| A budget of CPU for moves that are only worthwhile | It bounds the chase, and mends neither the scraps nor the scattering. A simple form is kept: such a job that has moved a tenth of its threads within a minute, on nodes that are under 80% used, is left alone. |
| Homes that bind for every such tenant | A home is made of machines, has a spare, and must be saved for the next leader. The spare is what scatters the owner, and growing back needs 1,006 places on 1,000 nodes. Not built. |
| Making a node without the job's worker seem fuller | [Tried before](thousand-nodes.md#with-faults), with no gain. |
| **The nearest number of whole nodes** | Built, in `placement/own_nodes.rs`. It is worked out from the shares and from where threads are, so placing, planning and a new leader all agree. |

It applies to jobs with threads of up to 1 MB, at least 500 for each CPU and 30 for each node, on over 32 nodes, whose tenant contends and is due at least eight.
So it does nothing for the threads of 8 MB in `spike` or `spike-target`. Such a job is never taken for coupled, and its orders are exact.

The first version gave the nodes that rounding left over to the largest tenant, which was then on 270 where 268 were allowed. Nobody now has more than its share rounded up.

**What it costs.**

- A share is off by up to 0.6 of a node, and weights cannot repay a lag, since nobody shares a node. So what a fault costs a tenant is never made up.
- Up to half a node for each tenant may stand idle. In `spike-1000` that is 0.5%.
- Threads are counted and not weighed. A tiny job whose work is all in a few ranks keeps nodes that it does not use.

## Moves in groups

A move waited four times for the source's session and three times for the destination's, one thread after another. Each wait is two wake-ups, which on a crowded machine also take tens of milliseconds.
Small threads that are ready now take each of those steps together, and the destination passes on together the offers and releases that it has read. The worker frees up to 16 in one step.
A lane waits for no group to fill, so a lone thread is as quick as it was. The price is the pause: the first of a group stands still until the last has been sent, which is at most 16 ms of the link.

On 8 cores of a busy machine, `micro-tiny` took 2.05 and 3.20 ms of CPU for a move before, and 1.33 and 1.16 after, in turn. On an idle machine it then took 0.87 and 0.93. That is far from the 0.3 ms that was asked.
What is left is flat: two fifths are in the lanes, mostly the kernel's copying and creating of 20 pages, a third in the workers, and a fifth in the sessions.

A node also reviewed all its threads ten times a second while it had orders, to find slow destinations. In the small collapse it rerouted 1,641. It no longer does so for exact orders.

## Putting work off

A node whose lease is a third gone has had a heartbeat overdue. It then starts no thread, prepares none that is offered, and begins no departure. It does not refuse offers, since each refusal
would cost two writes to the catalog and another order. A thread of its own for the lease was not built: it would keep up a node whose session had hung.

## Every run since

All three changes were in each of these, so none was measured alone at full size. The host differed too: *taken* is the CPU time for which the machine's cores waited for it.
It was 760 s and 513 s in the first two runs above, and it alone changes a handover by seconds.

| | `spike-1000` | `-faults` | `-faults`, mended | `spike-1000`, mended |
|---|---|---|---|---|
| seed | 2755090933 | 4171176148 | 4134251894 | 3491588550 |
| taken, s | 15 | 78 | 18 | 394 |
| `packed_s`, `net_share_s`, `regrow_s` | 6.6, 6.8, 5.4 | never | never, 42, 7.8 | 9.1, 9.2, never |
| `contended_error`, `net_error` | 0.023, 0.023 | 1.5, 1.5 | 0.072, 0.072 | 0.033, 0.045 |
| healthy nodes' leases: late, lost | 0, 0 | 463, 20 | 451, 0 | 19, 0 |
| `moves_per_thread` | 0.38 | 0.86 | 0.83 | 0.38 |
| most moves a second | 9,200 | 6,200 | 11,300 | 6,900 |
| nodes of the widest small tenant, from 35 s to 105 s | 14 | 274 | 13 | 14 |
| `running_s` | 45 | 67 | 64 | 69 |
| `longest_decision_ms` | 196 | 209 | 233 | 250 |

Every answer was right in each. Both histories kept P1 to P3, and the second kept P4.

**The first run with faults still scattered.** By our reading, when several jobs lose threads at once and a survey is slow, they share one, and that had places for only the first of them. Once on 83 nodes a job was no longer tiny, and nothing gathered it.
Tiny jobs now have a survey each, and are known by the nodes that they are due. The model and a tenth of the size had both missed it: the model shares no survey, and those of 100 nodes are too quick to be shared.

On 8 cores, `spike-100-faults` (seed 4198119386) kept P1 to P4 with a `net_error` of 0.045 and no late renewal. A spike on 56 nodes (seed 532454609) packed in 1.6 s and grew back in 1.1 s.
On the model, before the rounding was mended, `spike-1000` had 0.013, and the same with crashes 0.093.

## What is left

- **Packing is bound by the machine.** Its 36,500 moves take about 4 s at 9,000 a second, while the nodes' processes go from 4 cores to 15 and two to four are idle. Few moves are seen in the 2 s before that. The owner's job is placed,
  its demand confirmed, and the lanes opened, but those were not timed apart. Each of about 1,000 orders costs two handshakes, and each node's new neighbours more.
- **Decisions of 200 ms remain:** admitting and placing the two large jobs, and ending them. A job's ranks are entered and placed all or none, in one batch of the catalog. Dividing that was not tried.
- **A change of leader makes renewals late.** 448 of the 451 came 3 to 5 s after the leader was killed, in the middle of the packing. Whether loading 200,000 threads or the storm took the time was not traced.
- **With faults there is no `packed_s`.** The judge counts machines, and one machine there has 50 nodes, so it asks each small tenant to be on one or two. Their nodes went from 14 to 11, as without faults.
- **After the judged part, jobs that end make the others grow.** That took orders for 31,000 threads in the mended run with faults.
