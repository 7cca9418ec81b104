# Growing to 1,000 nodes

All on one shared 32-core VM, with load averages of 60 to 300 from other work. Each figure is from one run, and
changes were often made several at a time, so only large differences mean anything. [SCALE.md](../docs/SCALE.md)
has the final table.

## The workload

A thread that both fills the CPU and sends on a schedule must read the clock, which is logged, so every send would
wait for two disks. `swarm` splits the roles: talkers sleep to absolute times, and grinders never send.

At first its threads exited together. Each keeps mail for peers that are also leaving, so each needs a last
checkpoint. At 100 nodes that took 15 s, up to 7 cores, 20 kernel threads and 23 MB for each node, and 500 MB of
replicas. **This is avoided, not solved:** the scenario cancels a job once it has answered. `spike-one-job` does exit.

## What appeared, in order

**1. Moves scattered neighbours (100 nodes).** A node dealt its threads one by one to up to six destinations, so
adjacent ranks were parted at every move, and soon every node talked to every other. Each lot also left a tether
behind, which spoke eight times a second for a minute. Now threads of equal size go in runs of consecutive ranks,
lots under 64 MiB are not split, idle tethers close after 3 s and spare kernel threads end after 0.5 s.

**2. The planner mistook a backlog for lockstep (100 nodes).** A node that had just received threads had most of
them runnable, so the job's other nodes seemed held back, and tenants were spread again and again in mid-spike.
A node now reports whether a worker always had threads to run. One that did is waiting for nobody.

| in mid-spike, 100 nodes | before 1 and 2 | after |
|---|---|---|
| TCP sockets on the machine | 11,000 to 19,000, rising | 5,500 to 6,000 |
| node processes, cores | 2.4 to 3.5 | 0.8 to 1.6 |
| kernel threads in them | about 1,000 | 200 to 310 |
| borrowers packed | never | 8.8 s |

**3. The borrower stayed on all 1,000 nodes for a minute.** Our reading of the decisions: while threads were still
starting it seemed short of CPU, so the planner "spread" it, which moved nothing but forbade shrinking. And jobs
that were slow to start seemed to come and go, so later squeezes were waited out as bursts, for 13 s. Now a spread
counts only if it issues orders, and unborn threads count as demand. The first shrink then came within 1.4 s.

**4. A slow leader renewed no leases at all (1,000 nodes).** A node gave a heartbeat 500 ms and then threw the answer
away. Now it sends another and still listens for the first. The harness also runs nodes under `nice`, since the
leader had one task's share among hundreds. Late renewals went from 4,119 to 87, and to 0 and 1 after item 5.
Followers also asked etcd who led for each refusal, a hint that no node read. That is gone.

**5. Handshakes (1,000 nodes).** Moves crawled at under 2,000 a second, and 3,000 streams failed to open. The top
symbol, at 8.4% of the machine, was `bn_mul_mont_nohw`. The certificate library's default key was P-384, for which
`ring` has no fast code. We had seen the symbol at 100 nodes, and wrongly put it down to somebody else's process.
With P-256, and with all connections ticking together, moves ran at 6,000 to 10,000 a second.

**6. Process ids.** With moves that quick, the machine reached 23,300 tasks of its 32,768: a lane is six kernel
threads, and a node opened up to four. Lanes now follow a node's CPUs, and the highest sample was 12,100.

**7. Blobs** all came from the leader. This was changed on principle, and not measured: the leader now arranges
the nodes that ask into a tree of four children each. It stores and forwards, so a huge input pays for each level.

| run at 1,000 nodes | share taken | packed, s | `handover_s` | `share_error` | leases lost, late |
|---|---|---|---|---|---|
| after 2 (stopped at a time limit) | 20% | about 25 | | | 0, 4,119 |
| after 4, with 0.014 CPUs a node | 20% | 37.0 | never | 0.152 | 12, 87 |
| after 5 | 20% | 10.6 | never | 0.118 | 0, 0 |
| after 6 | 15% | 8.6 | 8.6 | 0.083 | 0, 1 |

An earlier run of `spike-10`, starved beside a run of 1,000 nodes, had a `share_error` of 0.26 and 33 late renewals.

The last run in the table is not like for like. Its spike is smaller, and ends by the clock; before, the job's ten seconds of
winding down counted as a lapse of its share.

## What did not work, and what is left

- **Threads that hardly run.** We guessed that newborns cut short by a tick were stuck behind long runners, and gave
  them a line of their own. The last thread still started after about 113 s. What fits the numbers is the planner's
  floor: on a node that it shares, a tenant may get 1.5%, here 0.00018 CPUs, and a start costs about 2 ms. That
  holds up the whole job through its mail. A floor in absolute terms is the next thing to try.
- **Tenants that arrive together** are each placed for their share at that instant and shrunk at once, so 82,000
  threads move before the spike. The spike moves 43,700 where about 26,000 would do.
- **Mail** is one system call for each packet on each hop. The nodes spend 11 cores, and the workers have only 12.
  Sockets for each node still grow as jobs are reshuffled, since an idle connection lasts two minutes.
- **One leader** hears every heartbeat. After it was killed at the peak, most nodes renewed too late.
