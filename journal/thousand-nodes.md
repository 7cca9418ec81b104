# A thousand nodes, again

**The problem.** With [placement by rule](placement-by-rule.md), `spike-1000` finished none of its 49 jobs. Each run below was made once,
on 32 cores, so only large differences mean anything.

| | 3c84cc3 | after 1 to 5 | 510e01c3, after 7 | `spike-1000-faults`, the same |
|---|---|---|---|---|
| seed | 373443092 | 3339593857 | 3303654581 | 3035845725 |
| right answers in time, of 49 | 0 | 49 | 49 | 49 |
| healthy nodes' leases: late, lost | 101,010, 519 | 0, 0 | 0, 0 | 14, 0 |
| `net_error` | 2.16 | 0.102 | 0.053 | 0.68 |
| `net_share_s` | never | 26.8 | 2.9 | 55 |
| `packed_s` | never | never | 19.1 | never |
| `running_s` | 146 | 117 | 84 | 118 |
| `moves_per_thread` | 0.56 | 0.57 | 0.43 | 1.23 |
| moves before the spike | 0 | 35,600 | 12,200 | 23,600 |
| `longest_decision_ms` | 2,115 | 172 | 211 | 210 |

**The first column is not like for like.** That VM was new, and its host took 10 cores for 90 s, apparently while memory was first touched. The others had
theirs touched beforehand. But a quarter of the size on 8 cores of another machine also finished no job. Nor did it after 1 to 4: the controllers, etcd and
the harness take too much of 8 cores. A sixth of the size is what fits there.

## What appeared, in order

**1. No plan for 90 s.** Plans and the backlog of jobs to place shared one budget of time, and the backlog always asked first. Each now has its own. It was not measured alone.

**2. Wake-ups took most of a tiny node.** A worker of 0.012 CPUs runs for 2 ms in every 170. In between, each alarm, ack and probe woke it with cold caches,
for about 480 switches a second. On nodes of under a tenth of a CPU, timers now fire once in such a period, mail leaves once a tick, and senders wait three periods more before they probe.
With one job of 25,000 threads on 125 nodes, the last thread started after 34 s where it had taken 58, and the job ended in time. Control threads went from 0.41 of the capacity to 0.30.
That run's `net_error` went from 0.09 to 0.15, with the wait of item 4 in it and an earlier end. The node's own CPU did not fall, so pings, weighing and trimming were then made four times rarer there.

**3. The large job was spread over every node,** beside 48 tenants that each fill 14. It now stays narrow if such small contenders outweigh it.

**4. It came half a second before them,** so it began on all nodes anyway, and the model moved 37,000 of its threads. A job that would have the cluster to itself now waits
for a tenth of the time that moving it would take, if that is over 150 ms, and for 2 s at most. That is 0.9 s here, and nothing for 30,000 threads on over 40 CPUs.
A lone job loses that time, and rivals that come later still cost the moves.

**5. Scraps.** Every job began on at least 16 nodes. Those that were due 14 left an eighth of each, and the large job was scattered over all of those. A share of over ten nodes now takes just enough.

**6. Everybody was packed while starting.** Each job was entitled to more for the moment before the next was placed, and so seemed a borrower. A tenant is now used to no more than the nodes that it is on.
At a sixth of the size, moves before the spike went from 2,643 to 30.

**7. Newborns behind the long runners.** By our reading, a turn that the kernel interrupted four times was charged a whole slice, and then waited for a round of half a minute. Tiny nodes now charge by the CPU clock.
At a sixth of the size, with 6, the small jobs had all run after 22 s, where they had taken 26 to 124.

## What is left

- **Packing is bound by the machine.** The spike's 39,000 moves go at about 2,000 a second, with 29 cores busy. The nodes' own processes take 13 of them, against 4 at rest.
- **Admitting, placing or ending a job is one decision,** whatever its size. The longest came as the job of 56,000 threads was placed.
- **At the full size, 12,000 threads still move as they start,** mostly for balance. Half of the jobs then have threads that first run after 45 s.
- **With faults the planner never comes to rest.** It moves about 2,000 threads a second until the jobs end, a tenant's nodes treble, and one small tenant gets 68% too much.
  It has begun before the first fault, so the witnesses' small jobs may be a cause. [See below](#with-faults).
- **Jobs that end** make the others' homes grow, for 22,000 moves in the last seconds.
- **`share-thousand`** had a `net_error` of 0.110 (seed 3292950822): a light tenant, which had come 2 s before the heavy ones, got too much in the first minute. Plans took 10 ms, and the longest decision 8.

## With faults

A log of every plan showed three things.

- **A new leader packed nobody.** It came 1.5 s into the spike, and did not know that any tenant had been used to more. The rule for balance then did all the work, a few threads at a time, and mixed the tenants.
  A new leader now takes a tenant that has most of its nodes to itself to have had all of them. In the next run 46 of the 49 borrowers had homes. This is kept.
- **Tenants that get too much are those that are scattered.** One that is due 11 nodes and lies on 60 got up to twice its share, and on 140 up to four times. By our reading each of its workers uses some CPU that no weight holds back.
  The last job to be placed starts on what the others left, and lost threads go wherever a node is a little emptier. The model scatters them too, over 114 to 157 of 168 nodes, but has no such cost.
- **Large swarms come to look coupled** once they have fallen behind, and are then weighted and moved as rigid jobs. That was not looked into.

Three rules were tried against the scattering. The commit "Try keeping dense jobs from being scattered" has them, with tests.

1. Threads of a dense job move only once the imbalance has cost the CPU time of their moves, unless they go to a tenant that is ahead.
2. Narrow jobs are placed end to end, so that each leaves part of one node only. On the model the widest then began on 18 nodes or fewer.
3. A node on which a job has no worker counts as 30% fuller. On the model the widest lay on 53 after a fault, for 157.

| one run each | neither | the new leader's rule, and 1 | and 2 and 3 |
|---|---|---|---|
| with faults: seed | 3035845725 | 2658879315 | 3828729983 |
| `net_error` | 0.68 | 0.46 | 1.01 |
| `moves_per_thread` | 1.23 | 0.58 | 1.00 |
| healthy nodes' leases: late, lost | 14, 0 | 172, 5 | 99, 0 |
| without faults: `net_error` | 0.053 | not run | 0.064 |
| `packed_s`, `running_s` | 19, 84 | | never, 98 |

Every answer was right in each. In the second, whose host took two cores, the history kept P1 to P3; the third's verdict on them was not kept. In the third, two tenants still reached 140 and 200 nodes.
Rule 3 gives way when a tenant's weights fail, and a scattered tenant's do, so that is the first thing to mend. With no gain shown and the packing lost, all three were taken out.
The new leader's rule has not been run alone at this size. A sixth of the size on 8 cores of a busy machine lost 371 leases and finished no job, so it is no stand-in.
