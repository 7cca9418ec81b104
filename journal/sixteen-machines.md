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
