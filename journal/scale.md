# Growing to 1,000 nodes

Up to item 7, all on one shared 32-core VM, with load averages of 60 to 300 from other work; after that on 8-core VMs, as
crowded. Each figure is from one run, and changes were often made several at a time, so only large differences mean anything.
[past-scale-runs.md](past-scale-runs.md) has the final table.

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

## On seven machines

**8. One leader heard everything.** [Cells](cells.md) halved the busiest controller's CPU, from 0.72 to 0.37 cores, and left
the total the same. Late renewals after the leader's death fell from 716 to 2.

**9. Recovery was a storm.** When one machine's 163 nodes were killed, the others' load went from about 60 to as much as 240, and 16 healthy
nodes lost their leases one after another. We found three causes, two by reading and one by profile, and mended them together:

- Each loss raises its jobs' count of recoveries, at which *every* thread asks each receiver whether it has rolled back.
  All nodes did so at once, and again for each node that this overloaded. Now a node waits a random while, in proportion
  to its threads over its CPUs, and merges the news. On a node of real size that is milliseconds.
- Lost threads were placed one by one, so neighbours were parted, and sockets on a node went from 60 to 250 within half a minute.
  Those that start again from their birth now go in runs. Threads with checkpoints follow those, as before.
- `bn_mul_mont_nohw` again, at 11% of a machine. Item 5 had changed the certificates, but the *key exchange* was still P-384.
  It is X25519 now.

In the next run no healthy node was lost after a fault, though five on one slow machine had been before any. We cut that run
short by mistake. In the one after, one was lost, and the jobs took longer; the scheduler had changed too.

**10. Threads that hardly run.** We had blamed the cost of a start, put at 2 ms. By profile it is nearer 0.6 ms, most of it in
the traps for `cpuid` that glibc's start-up causes. Directory commits are not it: the threads are in the directory and on their nodes within
seconds. With one tenant on ten nodes and no moves at all, nearly all had run in 30 s, but in three runs the last took 52 s or never came.

- The control thread's mail and timers take a third of a node's 12 ms a second, so little is left for the line of long runners, and one
  round of that line takes a minute or more. A newborn or a talker that lands in it holds up the whole job.
- It landed there because a slice was charged in *wall* time, including what the kernel gave to others, or because a tick happened to fall in its
  turn. A run now counts for one tick at most, and a thread cut short in its first tick stays among the woken. In two runs the last thread then
  started after 34 and 35 s, though one of the two jobs still overran its 60 s.
- **At 1,000 nodes that made no difference.** There the tail seems to be the planner's: on a node that it shares, a tenant may get 1.5%, here
  0.00018 CPUs. The 1,092 threads of a quarter-size spike that never ran were nine nodes' worth.

| run at 1,000 nodes | `handover_s` | `share_error` | jobs past the limit | leases lost, late |
|---|---|---|---|---|
| cells | 9.8 | 0.053 | 0 | 0, 0 |
| the same, `--cell-nodes 100000` | 10.6 | 0.082 | 0 | 1, 21 |
| after 9, with short kernel slices and a changed planner | 11.0 | 0.059 | 46 | 0, 7 or more |
| the same, a little later, without the short slices | 9.0 | 0.096 | 20 | 1, 1 |
| after 10, with them | never | 0.070 | 45 | 2, 18 |

**11. Short kernel slices.** They let a waking thread go first, which is worth having on a real node. With thirty nodes to a core everyone
asks, and presumably only the switching is left. The hosts had also grown slower, so we ran a quarter of the size on one VM, in this order.
Nodes of under a tenth of a CPU no longer ask.

| 250 nodes | jobs past the limit | leases lost, late | last thread, s |
|---|---|---|---|
| short slices | 7 | 2, 77 | 137 |
| the commit before them | 0 | 0, 8 | 124 |
| switched off | 0 | 0, 0 | 114 |
| short slices | 4 | 1, 97 | 118 |
| short slices | 1 | 2, 56 | 129 |
| only from a tenth of a CPU | 0 | 0, 0 | 115 |

## Large jobs of small threads

On one shared 8-core VM, whose speed varied by half from run to run. Single runs again.

**12. The governor stopped the worker that was leaving.** `spike-one-job` moved 6,500 threads in 4 s and then 200 a second. On a node that it leaves, a tenant
has 1.5%, and handing a thread over is work for its worker. So the worker overran its rate, and was held stopped like a cheat. Raising that
floor would take the CPU from the owner, so it was not tried. Now the node excuses up to 1 ms for each thread that really moves, and the tenant still
pays in the cluster's books. The shrink went from never to 9.7 s here, and from 19 s to 2 s on 32 cores.

**13. Its `share_error` of 0.54 to 1.0 was three things.**

- The scenario judged windows of 20 s from 20 s before the spike, so one window held only the newcomer's first instant. With the margin halved the
  error was 0.29, partly the two seconds before a regrowth. It now has the minute that the promise speaks of, and a spike as long.
- That left a true miss, of 0.146 and 0.157. Every 2 s a runner slept for 0.4 s on a page of the program, which a kernel thread that looks for cold
  memory seemed to have locked. Caching inputs in huge pages had made the whole program one such page, mapped 15,000 times. Mapping
  the code ahead (`MAP_POPULATE`) gave 0.059, but seemed to double a tiny node's packing time. Programs are now cached in pieces of 16 KiB:
  0.043 to 0.079, and no difference in the time to start 8,000 threads (3.6 to 4.2 s either way, three runs each).
- Not an error, but in the way: while the borrower repaid what its moves had cost, the owner looked glutted, and the borrower was spread again to relieve it.

**14. A queue was taken for an appetite.** Where talkers fall behind they pile up as runnable, so that node's threads seemed eight times as hungry. The
regrowth emptied one node and left 15,000 on the other. `backlog.rs` pools such counts over the job.

**15. Threads starved on shared nodes.** We had blamed the 1.5% floor. Really a tenant's whole correction falls on its one or two shared nodes, so 136 threads
sat at a tenth of a node for a minute. A higher floor alone would, by our sums, have cost a small neighbour a quarter of its share. So `pace.rs` moves them
to the tenant's other nodes. At first it also filled shared nodes that were generous just then, and they starved in turn. Inside a worker, a newborn that had been cut short
waited behind talkers that never let up; it now lets sixteen by.

**16. Jobs that arrive together** wait 150 ms for one another (`crowd.rs`). Counting the waiting jobs in the survey scattered them over scraps, as did placing
them while a neighbour was stirring; now only their goals are lowered. Moves before the spike at 1,000 nodes went from 80,000 to 45,000, of which 37,000 are the first borrower's.

| `spike-100` | last thread, s | windows short, % | `handover_s` |
|---|---|---|---|
| before | 120 | 15 | never |
| after 14, and the first half of 15 | 60, and 4 never | 17 | 57 |
| with ticks of 0.6 ms at tiny rates, and births paced | 108 | 7 | 33 |
| with births paced alone | 107 | 22 | 60 |
| after 16, three runs | 66, 75, 67 | 22, 20, 16 | never, 60, 59 |

Neither experiment was kept. Short ticks show that the lapses are mostly the grain of pacing, but came nowhere near 5 s. Pacing births turned 3 s
without CPU, after the burst in which a worker sets its threads up, into 3 s at two thirds, which no figure tells apart.

## The soak

Its first quarter of an hour showed six nodes' memory rising from 96 to 235 MiB. Only 18 of one node's 41 MiB were in use.

| what grew | how we knew | now |
|---|---|---|
| glibc's arenas: one for each kernel thread of a burst, each keeping a megabyte | `malloc_stats` | at most four |
| tombstones of ended threads, up to 65,536 a node | reading | 1,024 for those; the rest are kept for threads that live |
| cached locations of ended threads | reading | checked against the directory once a minute |
| a parent's memory of whom it has joined, since parents on one node took ids in turn | reading | each gets ids in runs that double |
| etcd's log, to five files a member | the gauge | two |
| the leader's heap, 37 to 41 MiB; this **failed** the first full hour | the gauge | trimmed every 20 s, and 13 MiB |
| how far each ended thread had written, in a running job | reading | dropped once the thread is gone |

The soak's spawned threads print nothing, so it does not exercise the last.

The nodes and the leader still crept after that. `heaptrack` for four minutes showed mostly buffers, and hid the true leak among live
connections. What found it was reading the running processes' heaps from outside, and counting the blocks of each size, ten minutes apart.

| what grew | how we knew | now |
|---|---|---|
| a finished task of 7 KB for each address ever dialled; a node that restarts has a new one | 205, 275 and 387 such blocks in six nodes, and 40, 52 and 71 in the leader | dropped when a new address is dialled |
| TLS buffers, which doubled in a burst and never shrank | 11 of the nodes' 31 MiB in use | let go when idle |
| the table of a node's threads, sized for its busiest moment | 0.6 MB on each | shrunk once a minute |
| records of the last 16,384 moves and 10,000 orders, which take hours to fill | blocks that doubled | ten minutes' worth, and 1,000 older orders |
| tombstones of spawned threads that left a holder alive, and ended later | in the next hour, 2,034 leaves of that table after 25 minutes and 3,778 after 60 | checked against the directory once a minute; 1,113 after 12 minutes, which is too soon to be sure |

About half of what a node's heap holds from the kernel is free, between blocks in use. We left etcd's log at two files, although its one step of 122 MiB
would fail an hour in which it came after the thirtieth minute: a spare file is slack that is worth more than the gauge.

## What is left

- **The spike at 1,000 nodes** moves 31,000 threads, of which 5,500 are the owner's own: it began on 146 nodes and was then spread over 190.
- **A job that is ending** looks short of CPU wherever its last threads wait, and is spread for nothing: up to 18,000 moves at 100 nodes.
- **Mail** is one system call for each packet on each hop. The nodes spend 13 cores, and the workers have only 12.
  Sockets for each node still grow as jobs are reshuffled, since an idle connection lasts two minutes.
- **A crowded machine feeds the planner.** A tenant that gets less than its due is spread, and the moves cost the machine more.
  After the faults that ran at about 4,000 moves a second until the jobs ended. A [rest](faults-at-scale.md) after each spread now bounds that.
