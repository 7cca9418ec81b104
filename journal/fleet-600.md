# The full target, as a model

**Problem.** The target is 600 machines with 10 Gbit/s links, and we have none. The 1,000-node runs have the counts but
not the bytes, and the 16-node runs have the bytes but halve a small tenant. Nothing had shown what the planner does when a spike
takes 80 machines from a tenant that has 570. **Every figure here is the model's unless it says measured.**

## What kind of model

| option | |
|---|---|
| The protocol's simulator, `crates/sim` | It steps every message, and has no notion of a byte's cost. Dropped on paper. |
| A formula, from the floor | It would have met the target, and missed all five faults below. |
| **The scheduler's fluid cluster, with hardware added** | Chosen. It already ran the shipped planner and governors, on stale reports, in ticks of 10 ms. |

It now also runs the shipped choice of holders, the filling of lanes, and every node's ledger of rates, which bargain with one
another as they do over sockets. Links, uplinks, disks and cores are divided max-min. The harness plays a scenario's timeline on it and
records a trace, so `floor_s` and `handover_s` come from the code that judges real runs. `fleet-600` takes about a minute of one core.

The scheduler's tests were to share the new wire. Two of 46 then failed: one found moves under way a second after its spike had ended, which was not traced,
and one, of three jobs in lockstep, failed on the plain wire too for three seeds of six. Rather than redraw their luck, they keep
the plain wire. That story's weakness, 85% of the share for a moment early in the spike, was not mended here.

## Calibration

The free numbers are in [`scenarios/hardware`](../scenarios/hardware). Each file's were worked out by hand from the runs marked *fitted*, and were not
adjusted once the model had run. The other runs on one machine took no part, but were known by then. **Only the 100-machine runs were predicted before they were made.**

The table has the seconds until the borrower was packed. The model's are for five seeds, or three at 100 machines, and the error compares medians. For all but the last two rows it
placed copies by lot, and links helped disks or not as they did in the measured run (`always_helps`).

| hardware | run | | measured | model | error |
|---|---|---|---|---|---|
| one machine | `spike-10g` | fitted: the costs in CPU | 2.80 | 2.35 to 2.45 | -14% |
| | `spike`, traced | fitted: the disk, 1,700 MB/s | 5.21 | 4.2 to 4.95 | -12% |
| | `spike` | held out | 4.76, 4.36, 4.55 | 4.2 to 4.95 | +1% |
| | `spike-cold`, on AMD | held out | 13.6, 13.1, 13.3 | 13.05 to 13.25 | -1% |
| | `spike-crash` | held out | 4.49 | 4.2 to 4.6 | -2% |
| | `spike-hot` | held out | 21.4 | 27.2 | +27% |
| 16 small VMs | `spike` | fitted: the costs in CPU | 16.65 | 13.45 to 17.55 | -11% |
| | the same, with no help from links | fitted | 12.95 | 12.95 to 16.85 | +10% |
| | `spike-cold`, first move to last | fitted | 14.2 | 13.15 to 13.35 | -6% |
| 100 small VMs | `spike-fleet` | **predicted** | 25.8 | 15.45 to 15.75 | **-40%** |
| | `spike-fleet-cold` | **predicted** | 51.8 | 16.2 to 16.6 | **-69%** |

The 16-machine cold run waited 13 s to begin, for a reason since mended, so only its moves are compared. In `spike-hot` the model started from another placement, whose floor was 20.1 s against 11.2.
Bytes sent agree within about 15%: 2.6 GB against 2.4 to 2.7 for `spike`, 4.4 against 5.0 on 16 VMs, and 10.8 against 11.1 on 100.

**The predictions failed, and how they failed is the model's chief limit.** Its machines are all alike, and always have their cores for moves.

- Cold, 36 of the 37 receivers had finished after 18.2 s, which is 10% from the model. The other had no CPU to spare, and took 57 s. Nothing steers
  moves away from a slow receiver, so the slowest machine of a fleet sets its handover. Among 600 there will be one.
- Warm, the readers had by then been made to yield to tenants, on machines with half a core to spare, which the fit knew nothing of. That is the
  likely cause, but was not tested, and they have since gone back to the usual priority.

Nor does a move take CPU from a tenant in the model. On the VMs that made the owner's share lapse all through the spike, so the measured `handover_s` was over 50 s
or never reached, where the model's equals the time to pack. It holds only where moves have cores of their own.

## What it found

Seed 1, in the order found, and on shorter timelines until the last row. The floor is about 2.16 s, so the targets are 2 s warm and 3.09 s cold.

| the planner | packed: warm | cold |
|---|---|---|
| as it was | never | never |
| judges a fall as a part of at most 64 machines | 10.0 | 10.75 |
| allows for doubt, and chooses light machines | 1.2 | 2.7, but `handover_s` 16.5 |
| keeps whole a job that fits a node | 1.2 | 2.7 |
| allows for less doubt | 1.5 | 2.75 |

1. **It never shrank.** A squeeze began at a fall of 12%, and ended at a rise of 25%. That is right for a tenant of twelve machines,
   but this spike takes 68 machines of 555. Such parts are now of the tenant or of 64 machines, whichever is less.
2. **It shrank twice.** One spare machine in 487 is 0.2%, and the planner's estimate of a share among 48 bursty tenants was three machines
   out. The second shrink came 7 s later. It now goes a little too far at first. With 1.5% the owner had some 8% over its share for the
   whole spike, too near P4's limit, so it is 0.5%, and at most 3% of what is given up.
3. **A machine with a 2 GB thread was emptied, cold,** which took 3.3 s. The owner's jobs each fit one machine, so they were lodged as small ones are,
   by the order that is meant for checkpoints, and the shrink followed them. A large tenant's jobs now follow the shrink's own order, lightest first. A machine's
   weight there counts its largest thread once for each lane that its link needs, since a thread goes down only one.
4. **The owner lost its share again and again.** A job counted as small up to 8 threads, so its shots of 28 were cut in half to feed idle
   nodes, and then scattered to even that out. A job is now small if it has no more threads than a node has CPUs.
5. **A spike of 1,050 small jobs was acted on half-way,** and packed after 8.4 s. Each job deepened it by too small a part to count as
   still arriving. Before the first orders, two machines now count: 2.7 s, of which 1.4 is placing the jobs.

**Wrong guesses.** *Uplinks will bind:* the shrink takes the same part of every rack, and few of its 500 to 750 orders leave theirs: 53 at first, and 0 to 12 now. Levelling memory
does cross racks, nine times in ten, but in quiet times. *Planning will be too slow:* by the clock of a shared VM a plan took 2.2 ms at the median, 7 at the 99th percentile and
29 at worst, and placing a job 1.2 ms. The model charges 3 ms for each job, and nothing for a plan.

## What it depends on

Seed 1, one change at a time. `handover_s`:

| | warm | cold |
|---|---|---|
| as shipped: a disk reads 1,700 MB/s, and moves have four cores | 1.5 | 2.75 |
| a disk of 500 MB/s, as on SATA | **2.0** | |
| of 150 MB/s | **2.6** | |
| every cost in CPU doubled | 1.85 | 2.75 |
| one core for moves | **2.65** | 2.75 |
| the spike is 1,050 jobs of 4 threads, not 150 of 28 | **2.7** | **4.1** |
| the spike takes half the cluster, and 770 GB move (floor 2.23) | **2.75** | **3.5** |

The last two miss because the leader places jobs one at a time, so the owner has its share only after 1.35 and 0.85 s, and the shrink waits for that.

## Even bytes in a warm retreat

A thread's second copy went to a node of its retreat by lot. That evens out threads, but in one measured `spike` six destinations
were sent 1,241 to 2,141 MB, and finished in that order, from 3.8 to 5.05 s. Now each node deals its own threads out by size, largest first
(`protocol::billets`). A copy that exists moves only off a node with a tenth too much, since it must be written again in full.
Having the planner adjust each node's part was dropped on paper: it needs bytes in the reports, and would correct a lot only by rewriting it.

| packed after, five seeds | by lot | by size |
|---|---|---|
| one machine, one disk for all | 4.2, 4.55, 4.6, 4.95, 4.7 | 4.35, 4.4, 4.6, 4.5, 4.6 |
| small VMs, each bound by its own cores | 13.45, 14.8, 14.75, 17.55, 16.85 | 13.5, 13.7, 14.15, 13.75, 13.95 |

The guess was a second's gain on one machine. The model says a tenth of that, on average: what one destination does not read of the shared disk,
the others do. It is the worst runs that gain, and separate machines.

**The first real runs were less even than the model,** at 1,415 to 1,715 and 1,267 to 1,767 MB. A large thread takes seconds to write, and meanwhile counted as having no place,
so the node planned again around it and could leave one destination nearly empty. In the model a checkpoint takes no time. A thread that is being written now keeps its
billet. Measured on a shared 8-core VM, 560 threads from four nodes to four, before and after in turn; the least and the most MB that a destination was sent:

| seed | 1 | 2 | 3 |
|---|---|---|---|
| before | 302, 1,044 | 441, 731 | 414, 571 |
| after | 516, 685 | 512, 608 | 510, 520 |

The gain in a real handover's time has not been measured alone.
