# Past runs at scale

This is every run up to `7a560f1`. [docs/SCALE.md](../docs/SCALE.md) has the current figures.

`cargo xtask bench spike-1000` starts 1,000 node processes and three controllers on etcd, on one machine.
Fifty tenants run 200,000 threads of [`swarm`](../scenarios/programs/src/bin/swarm.rs). Fifteen in sixteen
compute a little and message four peers every 5 s, and the rest use up the CPU. The spike takes a fifth of every
tenant's share. From `e6f0c7d` to `c28b9be` it took only 15%, and so it did in the runs of those commits. Nothing is checkpointed on a timer, and the jobs are cancelled once they have answered.

## With the present scheduler

**It cannot yet run 1,000 nodes on one machine.** In each of these runs, with seed 11 on 32 cores, 49 or 50 jobs had not answered by the limit. A busy host is one that kept the machine waiting for its cores for
over 400 s in all. [The bound on open orders](bugs/thousands-of-orders-at-once.md) is now 800, with 200 more in reserve.

| scenario | open orders | host | leases lost without a fault | most kernel threads seen | last thread has run, s |
|---|---|---|---|---|---|
| `spike-1000` | any number | quiet | 366 | not counted | 162 |
| | any number | busy | 11, before the harness gave up | 32,400 | never |
| | none | quiet | 0 | 8,000 | 143 |
| | 200 | quiet | 0 | 9,900 | 146 |
| | 800 | quiet | 0 | 13,900 | 145 |
| | 800 and 200 | busy | 218 | 15,600 | 151 |
| `spike-1000-faults` | any number | quiet | 7 | not counted | 206 |
| | 800 and 200 | busy | 33 | 17,100 | 206 |

Before the fixes for correctness, in all four tries, on an idle machine of 32 cores, the harness gave up before the jobs had answered. In the three whose reason was kept,
the machine's 32,768 process ids were running out. The likely cause is that each stream of a move takes six kernel threads: 100 nodes had 1,950 of them at once, soon after the jobs began.
The leader was overloaded too.

| | `spike-1000`, `da9da58` | `6b6de99` | `spike-1000-faults`, `da9da58` | `6b6de99` |
|---|---|---|---|---|
| a plan, ms | 47 | 60 | 47 | 54 |
| leader deciding, % of the time | 84 | 86 | 79 | 92 |
| leases lost; renewed late | 17; 2,225 | 0; 4,098 | 0; 3,728 | 0; 1,792 |

The smaller sizes ran one at a time on VMs of 8 cores, with the spike at its full fifth. These are all the runs. *Later* is `fce2ef1` with the four fixes that end at `11c37ec`.

| scenario | build | `fair_error` | borrowers packed, s | `handover_s` | `moves_per_thread` | last thread has run, s | jobs past the limit |
|---|---|---|---|---|---|---|---|
| `spike-10` | `da9da58` | **0.251, 0.974** | never | never | 6.2, 10.7 | 67, 112 | 0, 0 |
| | later | 0.067, 0.079 | 1.4, 6.2 | 59.8, never | 0.70, 0.76 | 63, 58 | 0, 0 |
| `spike-100` | `da9da58` | **0.156, 0.136** | never | never | 3.7, 2.3 | 84, 140 | 0, **3**† |
| | later | 0.044, 0.044 | never | never | 0.98, 1.06 | 139, 123 | **1**, 0 |
| `spike-100-faults` | `da9da58` | **0.506, 0.174** | never | never | 2.3, 2.3 | 95, 128 | 0, 0 |
| | later | **0.130, 0.105** | never | never | 1.8, 1.6 | 118, 134 | 0, 0 |

† They gave no right answer. That they overran is inferred from the last thread's start, 5 s before the limit.

`share_error` was within 0.005 of `fair_error` in each. No healthy node lost its lease in the runs of 100 nodes, and the runs with faults kept P1 to P3.

## With the first planner

The rest of this page is of the first planner. Every figure in this table is from **one run**, on shared and crowded 8-core VMs whose speed varied about twofold
from hour to hour. The 1,000 nodes were spread over seven of them and measured with `--cluster`; the smaller sizes
ran side by side on one. It is of commit `2fc7187`. **The latest runs** are told
[below](#what-is-missed). [The journal](scale.md) has every run.

| nodes | 10 | 100 | 1,000 | 1,000, without cells |
|---|---|---|---|---|
| threads | 2,000 | 20,000 | 200,000 | 200,000 |
| cluster up, s | 2.8 | 3.2 | 1.5 | 1.5 |
| last thread has run, s | 112 | 115 | 118 | 125 |
| borrowers packed, s | never | 7.0 | 9.8 | 10.6 |
| `handover_s` | never | 59.8 | 9.8 | 10.6 |
| 250 ms windows short of the share, % | 49 | 22 | 11 | 11 |
| `share_error` | 0.071 | 0.045 | 0.053 | 0.082 |
| leases lost; renewed late | 0; 0 | 0; 0 | 0; 0 | 1; 21 |
| wrong answers | 0 | 0 | 0 | 0 |
| idle node, % of a core; private MB | 0.09; 1.1 | 0.07; 1.0 | 0.06; 1.5 | 0.06; 1.6 |
| busy node, % of a core; private MB | 1.1; 4.7 | 1.4; 4.8 | 1.3; 6.7 | 1.4; 6.6 |
| sockets for each node, peak | 35 | 82 | 153 | 175 |
| three controllers, cores | 0.06 | 0.18 | 0.71 | 0.74 |
| **the busiest of them** | 0.04 | 0.15 | **0.37** | **0.72** |
| leader, peak MB | 18 | 39 | 584 | 619 |
| leader deciding, % of the time | 0.6 | 3.7 | 13.0 | 18.2 |
| a plan, ms | 0.2 | 0.5 | 2.8 | 3.0 |
| longest decision, ms | 3 | 19 | 134 | 139 |
| etcd commits a second | 8 | 41 | 143 | 228 |
| records in them, a second | 51 | 550 | 6,731 | 6,936 |

![How costs grow with the number of nodes. The dotted lines are in proportion to it.](growth.svg)

`cargo xtask growth 10.json 100.json 1000.json --svg journal/growth.svg` draws that from `bench --json` files.
From 100 to 1,000 nodes two things grew faster than the nodes did: records written, twelvefold like the
number of moves, and the leader's peak memory, fifteenfold.

## What is missed

These runs are of commit `47ca43f` or a little later: 1,000 nodes once, on one machine of 32 cores, and the smaller sizes on a shared 8-core VM, two scenarios at a time.

| nodes | 10 | 100, two runs | 1,000 |
|---|---|---|---|
| last thread has run, s | 52 | 75; 67 | 63 |
| the spike's threads that never ran | 0 | 0; 1 | 94 of 24,000 |
| borrowers packed, s | 3.3 | 3.2; 7.0 | 9.0 |
| `handover_s` | 59.6 | 59.8; 58.7 | 9.0 |
| 250 ms windows short of the share, % | 48 | 20; 16 | 3.5 |
| `share_error` | 0.055 | 0.039; 0.030 | 0.038 |
| leases lost; wrong answers; jobs past the limit | 0 | 0 | 0 |

- **`handover_s` misses its target of 5 s.** At 1,000 nodes the owner had its share for good after 4.9 s, but 31,000 threads move while 24,000 start, and 121 tasks
  wanted the 32 cores. At 10 and 100 nodes the share keeps lapsing: a window holds only 4.5 or 45 ms of it, given in ticks of 2 ms.
- **Not quite all threads are running within 60 s.** At 1,000 nodes those of 48 jobs in 50 were, within 52 s. A node here has 12 ms of CPU a second for 200 threads,
  each of which takes about 1.5 ms to start on these machines, and their mail takes a third of it.
- **Many tiny nodes on one named machine do worse.** With `per_machine = 10` in `spike-100`, shares were kept (0.036) and every answer came in time, but the
  last thread ran after 123 s, and the borrowers never packed: tenants due little more than one machine ended on three to seven.

## What is left on the leader

Beyond the first 128, nodes talk to [stewards](cells.md), which hold their connections, renew their
leases, and pass on their reports, directory requests and small output in batches. **Deciding is not divided.** The leader
still sees each node's load twice a second, and applies every change to the directory, under one lock. By extrapolation
that would be full near 7,000 nodes. It also dials a node itself to list its threads or its moves, and takes
output of over 64 KiB at a time directly. Mail, pages and checkpoints never pass through it, and programs and inputs only to the first
four nodes.

## Faults

`cargo xtask bench spike-1000-faults` kills ten or twelve nodes and the leader at the peak, then a machine of 50 nodes for good, and then cuts
100 nodes off for 10 s. It [records a history](../scenarios/MEASURING.md#witnesses), and the campaign's checker judges it. **P1 to P3 were kept. P4 was narrowly
missed at 1,000 nodes, so that run failed.**

| | 1,000 nodes, one run on 32 cores | 100 nodes, the last three runs on 8 cores |
|---|---|---|
| right answers | 49 of 49 | 18 of 18 |
| P1: stints compared; leases seen to lapse | 10,986; 100 | 8,451; 30 |
| P2: checkpoints; rollbacks | 2,001; 20 | 794; 9 |
| P3: messages compared | 15,540 | 6,120 |
| P4 among the tenants that contend throughout | 0.086 | 0.024, 0.067, 0.040 |
| **`share_error`** | **0.104** | 0.038, 0.081, 0.062 |
| until lost threads were back, which is left out, s | 5.2 to 10.8; 25 of the 80 | up to 7.4; 14 or 15 of the 80 |
| healthy nodes' leases lost; renewed late | 0; 36 | 0; 0 |

- The miss is a small tenant that got **too much**. When the 100 nodes came back empty it was given ten of them at once, though it lacked nothing.
- P1 and P2 are seen in some 60 threads that are moved into the faults' way, not in all 200,000. Those recover by replay from their birth, and only their answers are checked.
- The run at 1,000 nodes came before two mends to the test. Its 50 nodes died over 3.3 s, not at once. And it had no spinning witnesses, without which a
  planted missing fence went unnoticed, so **its evidence for P1 during the cut is weak.** With them that bug is caught, at 100 nodes.
- Recovery moved at most 1,100 threads a second after the machine's loss, and 3,400 after the healing. The spike itself moved up to 7,900.
  Jobs that are ending are still spread for nothing, at 6,900 a second for a few seconds. [The journal](faults-at-scale.md) has the earlier runs at 100 nodes, of which two missed P4.

Earlier, on the seven machines, the faults were dealt by hand, within one minute of the spike: two nodes killed, then the leader, then a steward, then
all 163 nodes of one machine, and then 100 nodes cut off by a firewall for 10 s. The limit was 240 s, and only answers were checked.

| | before recovery was paced | after, and with later commits |
|---|---|---|
| right answers, of 49 | 49 | 49 |
| the last of them, s | 150 | 196 |
| healthy nodes that lost their lease | 16 | 1 |
| renewals that came late | 78 | 28 |
| `share_error`, faults included | 0.40 | 0.72 |

In the first, only two renewals were late through the loss of the leader and the steward; without cells 716 had been.
The new leader had loaded 201,153 records 2.0 s after the kill. Those machines were so crowded that the planner kept spreading
tenants that were short, and the moves crowded them further.

## One large job

In `spike-one-job`, a job of 30,000 threads on eight nodes loses three quarters of its share for a minute. Every run gave the right answer. Two nodes are just
enough: a worker holds 15,000 threads. [The journal](scale.md#large-jobs-of-small-threads) tells why it once shrank slowly or not at all.

| | 32 cores, one run | a shared 8-core VM, two runs |
|---|---|---|
| all threads have run, s | 11 | 14; 13 |
| on two nodes, with 22,500 moved, s | 1.95 | 12.0; 9.7 |
| even again after the spike, s | 4.3 | over 30; 28 |
| `share_error` | 0.061 | 0.079; 0.071 |

On eight cores the tenants take four, and the moves wait for the rest.

With as many running, `tidewater threads` took 169 ms, `jobs` 12 ms, `logs` of no output 17 ms, and `cancel` 114 ms. The workers were
gone 98 ms after that.

## The soak

`cargo xtask soak` repeats a cycle of 40 s on eight nodes in three cells: a spike, short jobs, a node killed, one paused past its
lease and one within it, and a follower or an etcd member restarted. A borrower and a job that spawns about 100 threads a
second last throughout. It fails if an answer is wrong, or if the mean of any of 18 gauges is over 10% higher in the last third
than in the second, beyond a small slack.

Each of these ran for a full hour on an 8-core VM, with builds and tests beside it for much of the time.

| | at first | with buffers, old records and dead addresses let go |
|---|---|---|
| verdict | **passed**, on all 17 gauges | **passed**, on all 17 |
| right answers; moves; spawns | 361; 33,474; 294,656 | 361; 44,802; 322,176 |
| six nodes' memory in each third, MiB | 64.9, 70.3, 73.6 | 55.1, 60.2, 63.4 |
| the leader's | 13.8, 15.7, 17.5 | 12.7, 13.7, 13.8 |

**At `2d000f2`,** an hour on a crowded machine gave 361 right answers, through 42,616 moves and 174,080 spawns. The nodes were level, at 63.5, 63.0 and 63.1 MiB. It **failed** on the leader's memory,
which was 16.0, 22.0 and 25.6 MiB. [The cause](bugs/leader-keeps-spare-threads.md) is mended.

**At `7e3524f`,** an hour on a crowded machine **passed** on all 18 gauges, with 361 right answers through 40,662 moves and 168,960 spawns. The nodes had 64.1, 64.4 and 68.2 MiB. The leader had 9.5, 10.1 and 11.8, a rise of 17% that only the slack allows.

In the second of the two earlier hours the leader levelled off. **The nodes still crept in the second hour,** by half a MiB each in its last third. About half of that was
tombstones of spawned threads, which are now dropped. The rest is not explained.

Two earlier runs **failed**: an hour on the leader's memory, before its heap was trimmed, and 34 minutes on etcd's disk, whose one step to a second
log file came too late in it. [The journal](scale.md#the-soak) lists what grew.

Some things grow by design. An ended job's record and output are kept for two weeks, and processes write about
70 bytes of log a second under these faults, which is for the system's journal to rotate.

## On 100 machines

`spike-1000` was run once with ten nodes on each of 100 two-core VMs, each node naming its real machine, and the three controllers on one more. The commit was
`0a3f4f6`, and the two VMs that were looked at were three quarters idle.

| | |
|---|---|
| right answers, of 49; the last of them, s | 49; 135 |
| `share_error` | 0.052 |
| leases lost | 0 |
| the owner first had its share, s; windows short of it afterwards | 0.68; 6.7% |
| the large borrower went from 33 machines to 28, s | 3.4 |
| threads moved in the spike's first 6 s | 27,500 |
| `handover_s` | **never**: 2 of the 48 small tenants ended the spike on more machines than they may (4 and 10, against 3) |
| a job's last thread had run, s | 43 to **128**; median 57 |

The spike with real bytes on the same machines, with a power loss and a partition, is in [past-results.md](past-results.md#the-spike-on-separate-machines).

## The full target, as a model

**Nothing in this section is measured.** `cargo xtask bench fleet-600` and `fleet-600-cold` run the shipped planner, governors, choice of holders and
pacing on [a model](../scenarios/MEASURING.md#on-a-model) of 600 machines: 10 Gbit/s links, racks of 40 at 3:1, and 50 tenants with 200,000 threads. Those average 8 MB, and
ten have 2 GB. The spike triples one tenant's share, and moves about 30,000 threads and 220 GB off some 85 machines.
**It assumes that each machine has a disk that reads 1,700 MB/s, and four cores to spare for moves.**

| seeds 1, 2, 3 | warm | cold |
|---|---|---|
| `floor_s` | 2.16, 2.15, 2.15 | 2.16, 2.16, 2.16 |
| **`handover_s`** | **1.50, 1.50, 1.65** | **2.75, 2.75, 2.95** |
| its target | 2 | 3.09 |
| `share_error` | 0.07, 0.08, 0.07 | 0.07, 0.08, 0.08 |
| `regrow_s` | 6.7, never, never | 25.8, never, never |

- **The warm target needs a fast disk:** it takes 2.0 s at 500 MB/s, and 2.6 at 150.
- **Harder spikes miss.** One that takes half the cluster needs 2.75 s warm and 3.5 cold, and one of 1,050 small jobs 2.7 and 4.1. The leader places jobs one at a time.
- The borrower leaves a few machines more than it must, so the last of them do not count towards `handover_s`. In the worst run that was looked into, they were empty after 3.3 s.
- The borrower spreads out again, but a dozen or two of its 570 machines stay over 20% from even, so `regrow_s` is seldom reached.
- The floor takes no account of uplinks, since every rack can keep its own threads.

**How far to believe it.** Its time to pack the borrower, against measured runs:

| runs | error |
|---|---|
| those that it was fitted to, on one machine and on 16 VMs | -14% to +10% |
| held out, on one machine: `spike`, `spike-cold`, `spike-crash`; `spike-hot` | within 2%; +27% |
| **predicted, on 100 two-core VMs: warm; cold** | **-40%; -69%** |

In that cold run one receiver had no CPU to spare and took 57 s. The other 36 ended within 10% of the model. The model has no slow machines, and its moves take no CPU
from tenants, so **read its figures as what a healthy fleet could do at best.** Nor does it model [stealing](stealing.md), by which real nodes now steer moves away from a slow receiver.
[The journal](fleet-600.md) has every comparison, and the five faults in the planner that the model found.

## Linux's limits

On one 32-core machine, `kernel.pid_max` was 32,768 and `vm.max_map_count` 65,530, the defaults. About 12,000 tasks and 30 GB were in use
at the peak. A controller may need about two descriptors for each node; the hard limit here was 20,000. The harness gives up before
process ids run out. With more nodes than cores it runs them under `nice`, to leave the controllers some CPU.
