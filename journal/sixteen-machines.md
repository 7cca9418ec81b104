# The spike on 16 machines, and a tenth of the target

All were VMs of four cores and 16 GiB, with one more for the controller and the harness. Their network is a tunnel with round trips of 2 ms, which costs half a core for each Gbit/s.
Processors and speeds vary between VMs and runs, and each run was made once.

## The spike

**The question.** On one machine, nodes share a disk and a memory, have cores to spare for their own work, and are told their CPUs. Does the handover
take seconds when each node has a machine, a disk and a link of its own, pays for its own work, and is told nothing? Is P4 kept there, also through a
power loss and a partition?

| `spike` on 16 VMs, default flags | 3c84cc3 | the same, with faults | 2e94b804 |
|---|---|---|---|
| seed | 2714128981 | 2589824377 | 2008837085 |
| right answers, wrong ones | 523, 0 | 506, 0 | 530, 0 |
| `packed_s`, `working_s` | 2.6, 2.7 | 8.5, 12.8 | 2.0, 2.3 |
| `regrow_s` | 6.9 | 8.5 | 1.9 |
| `useful_work` | 0.69 | at most 0.65 | at most 0.79 |
| `net_error` | 0.28, of offered CPUs | 0.30, of offered CPUs | 0.142, of measured ones |
| `net_lapses` | | | 0.62 |

The faults were a power loss a second into the spike and a partition 30 s in, each of one node for 10 s. Threads were back after 3.7 s.

**The harness took capacity as offered.** The tunnel, the kernel and the host took about 6 of the 64 cores. Nodes now report their cores' idle time and their own.
Most of the fall in `net_error` is that change of judge: by each VM's `/proc`, the owner was about 13% short during the first run's spike too.

**P4 is missed, for two reasons.** In the spike 3.3 cores stand idle and the nodes take 2.1, so the owner gets 86 to 92% of its due. Nodes with 8 or 9 of its ranks are less busy than those with 12.
Outside the spike its one job of four ranks gets 2.9 CPUs: a node delivers a little under four, so the job is split over two, and then waits for the network.

## A tenth of the target

**The question.** Those runs gave right answers and packed in seconds, but a machine held 1 GB. Is that still so when each holds the target's 8 GB in three nodes,
with 50 tenants and racks? One machine cannot hold even a tenth of the target's bytes, so `spike-target-tenth` takes 20.

| on 20 VMs | first | sleepers left alone | 2e94b804 |
|---|---|---|---|
| right answers, wrong ones | 305, 0 | not kept | 346, 0 |
| moves before the spike | 48,100 | 6,000 | 11,000 |
| moves in it, of about 2,000 needed | 27,400 | 6,600 | about 200 |
| the owner's CPUs late in it, of about 43 | 4 to 7 | 25 to 33 | 27 to 33 |
| the borrower | on 23 nodes of 60 after 20 s | on 24 after 22 s, and then spread again | never packed |
| `net_error`, of offered CPUs | 0.90 | not kept | 0.37 |
| leases lost | 5 | 0 | 0 |

**Sleepers were moved to relieve nodes.** Any demand above zero made a thread a candidate. Moving hundreds gained nothing, woke them, and slowed their nodes, which called for more: 604 GiB in all.
No other scenario has many threads that sleep. A thread now stays unless it would use as much CPU in 3 s as its move takes.

**The borrower is not packed.** The owner's ranks lie one or two to a node of 1.1 CPUs, and wait for the network for 40% of the time. By our reading that meets
[the rule that nobody is packed beside jobs that wait](gaps-of-coupled-jobs.md). So the full size was not run.

**Disks fill unevenly.** In the first run, machines used from 12 to 24 GB. And as the sleepers start and end they are busy for a while, and thousands are still moved for it.

## Nodes of their own

**The question.** The model has no tunnel, and its ranks do not compute while a message travels. Is the borrower packed on VMs once the owner's jobs have nodes of
their own, and what does the owner then get? That takes the same 20 machines, of which 16 then repeat the `spike`.

**The rule about waiting was only the last link.** Each of the owner's 28 jobs is due 1.5 CPUs, which is more than a node, so it counted as large, and its four ranks were dealt
to four machines. They really did wait. Such jobs now have one node or two, with no other job's ranks there (`exclusive.rs`). That applies only to a tenant that is due over ten nodes.
A job that is due all it wants starts on the fewest machines.

| one run each | `spike-target-tenth`, before | after | `spike` on 16, before | after |
|---|---|---|---|---|
| seed | 617978269 | 2545458660 | 2008837085 | 3063355970 |
| right answers, wrong ones | 346, 0 | 358, 0 | 530, 0 | 526, 0 |
| `packed_s`, `working_s` | never | 7.2, 14.1 | 2.0, 2.3 | 2.0, 2.0 |
| the owner's usual CPUs in the spike | 28 to 33 | 33 to 37 | 28 to 31 | 28 to 31 |
| `net_error` | 0.37 | 0.38 | 0.142 | 0.124 |
| `net_lapses` | | | 0.62 | 0.54 |
| `useful_work` | 0.60 | 0.54 | at most 0.79 | 0.68 |

The rule hardly touches the `spike`. Its gain there is from an earlier change, which keeps a lone job whole: that now gets 3.4 CPUs, where it got 2.9.

**P4 is still missed, and placement can do little more for it.**

- The tenth's worst window is half outside the spike. There a job of four ranks needs four nodes, and so two machines. One link is as bad as three, and each rank still gets 0.6 CPUs.
- It is judged against the 66 CPUs that are offered. In the spike tenants get 52 of the 80 cores, and only 9 stand idle. The tunnel, the nodes, the kernel and the host take the rest, so the borrower is 28% short too.
- On 16 machines both are about 9% short in the spike. `idle` is 0.046, and the nodes' own work is the rest.

| tried | result |
|---|---|
| The rule for tenants of any size | The first few jobs of a small spike met it for a moment, and short bursts on the model were 11.4% out. |
| Counting such a job's whole due on a node that it shares with the borrower | The borrower left that node, and was packed into it again: 105,000 moves on the model, for 2,800. |
| Placing it with the usual slack in its tenant's share | It began on nodes that the next plan booked for the borrower. 878 ranks moved, for 42. |
| No job over two nodes' worth, and none moved while it rests | In the run above, some new jobs were just over, and stayed scattered. The bound is now on the tenant's mean, and scattered jobs do not rest. |

Of 220 random loads on the model, the same 88 miss P4. Three changed, each for the better.

**The harness took two small tenants for borrowers,** since they had sleepers and a short job just before the spike. No run could then have been packed. A borrower's long job must now want CPU.

## The target

**The question.** A tenth gives right answers and packs in seconds. Does one leader place, checkpoint and pack 1.6 TB on 600 nodes as it does a tenth of that, and are the answers right
when a rack of 40 machines is lost at the peak? Only 200 machines hold those bytes.

**It does not.** `spike-target` ran once (seed 654605038), with one controller on a VM of 8 cores, and the harness on another. The harness gave up after 566 s, so there are no figures.
The rack was therefore never lost.

| at, s | threads | moved so far | replicated | the borrower's CPUs, and nodes | the owner's CPUs |
|---|---|---|---|---|---|
| 50 | 72,490 | 22,207 | 0.4 TiB | 295 on 537 | |
| 140 | 199,930 | 89,264 | 1.4 | 190 on 230 | |
| 300 | 199,930 | 158,359 | 3.0 | 318 on 491 | |
| 320 | 200,269 | 159,512 | 3.1 | 272 on 491 | 66, of 160 due |
| 400 | 200,762 | 162,439 | 3.9 | 310 on 486 | 4, of 430 |

No node lost its lease, and no job failed in the cluster. Of 2,136 jobs that were admitted, 281 succeeded, and none of those gave a wrong answer. The harness lost track of 209, since the API did not answer.
The long jobs were cancelled, so their answers were not checked. Three things appeared, in this order. None is mended.

1. **The warm-up never settled.** Each sleeping job is busy while it starts, with 3,540 threads at once. The borrower was pushed onto 230 nodes meanwhile, and was still being packed at 300 s, with
   half the CPUs unused. 908 GiB moved before the owner came, which is three times the tenth's for each machine. Threads waited for memory 50,000 times.
2. **Disks filled unevenly.** Each began with about 24 GB free. The median ended with 12, but about 30 machines were full, and they refused over 100,000 checkpoints. At 510 s, 4,422 threads lacked a copy.
3. **Short jobs overwhelmed the leader.** From 300 s they come at 16 a second, and only about 3 a second ended. Its main thread was always busy, the API had about 1,000 threads, and requests went unanswered for
   20 to 57 s. It was idle again once the jobs had been cancelled. It was not profiled in time. By our reading, placing any job surveys every job on every node, and jobs that pile up make each survey and each
   listing slower. The harness's own polling is part of that load. `spike-1000` has only 50 jobs, and the tenth has a tenth of the rate on a tenth of the nodes, so neither shows it.

The third can be looked for on one machine, with 600 tiny nodes and that rate of jobs. Do that before borrowing 200 again.
