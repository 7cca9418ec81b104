# Past results

This is every run up to `7a560f1`, and some later ones, each against the targets of its day. [docs/RESULTS.md](../docs/RESULTS.md) has the current figures.
[MEASURING.md](../scenarios/MEASURING.md) defines the figures; times are in seconds.
None of these runs gave a wrong answer; [the known issues](../docs/KNOWN-ISSUES.md) list the ways in which one can.

- **The scheduler still misses P4 on many random loads:** on 46 of 120 on the model. On real processes it missed on [5 of 15 new ones](#fair-share-on-new-loads). Before the fixes for correctness it missed on 512 of 1,000 there, and on 11 of 20 on real processes.
  The first planner missed it on 260 of 300 other seeds, on the model. [Three designs](reservations.md) have been tried.
- It keeps P4 among threads that run free, and through most fault campaigns on a machine that is not crowded.
- **It is worse than the first planner** at [the full `spike`](#after-the-fixes-for-correctness), whose handover took 17 to 59 s in the last runs, against 5 to 52, and whose pauses are over ten times as long, at 100 small nodes, and at 1,000, which [it cannot run on one machine](past-scale-runs.md#with-the-present-scheduler).
- No real scenario has had the five runs that its targets ask for.

## The spike at 8e1857e

`3c84cc3` (old) and `8e1857e` (new) ran in turn, each with its own harness and new seeds, on a VM of 32 AMD cores that ran nothing else. 80 GiB of its memory was touched first.
Its host was busy: on a quiet one the cores wait for 1 or 2 s in a run. The last column is what was published before, from three runs on another VM. Missed targets are in bold.

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 | published before |
|---|---|---|---|---|---|---|---|
| seed | 130106474 | 695526086 | 3801419389 | 830795917 | 2000336769 | 3372940209 | |
| seconds for which the cores waited for the host | 19 | 269 | 24 | 74 | 25 | 136 | |
| `share_first_s` | **2.00** | **2.45** | 0.30 | 0.25 | 0.25 | 0.30 | 0.25 |
| `packed_s` | 1.91 | 2.47 | 2.41 | 2.03 | 1.92 | 1.98 | 1.9 to 3.5 |
| `working_s` | 9.56 | 14.42 | 3.71 | 2.03 | 1.92 | 2.18 | |
| `net_handover_s` | **35.8** | **59.6** | **3.71** | **44.3** | 1.92 | **32.9** | **3.3 to 4.9** |
| `handover_s` | 58.5 | 59.95 | 59.35 | 47.7 | 44.45 | 59.1 | 3.3 to 54 |
| `net_lapses` | 0.003 | 0.129 | 0.035 | 0.018 | 0.015 | 0.023 | |
| `regrow_s` | **4.06** | **9.07** | **4.66** | 1.96 | 2.12 | 2.18 | **2.5 to 4.7** |
| `net_error` | **0.084** | **0.111** | **0.091** | **0.052** | **0.058** | **0.072** | **0.058 to 0.066** |
| `fair_error` | 0.090 | **0.149** | 0.091 | 0.068 | 0.058 | 0.072 | 0.059 to 0.066 |
| `idle` | 0.025 | 0.057 | 0.023 | 0.014 | 0.010 | 0.017 | |
| `overhead` | **0.114** | **0.121** | **0.115** | **0.087** | **0.085** | **0.091** | **0.085 to 0.091** |
| `useful_work` | **0.775** | **0.628** | **0.717** | **0.795** | **0.795** | **0.786** | **0.73 to 0.78** |
| `moves_per_thread` | 1.16 | 1.15 | 1.09 | 1.09 | 1.08 | 1.09 | 1.11 to 1.14 |
| `pause_p99_ms` | **1,396** | **873** | **1,508** | **311** | **192** | **306** | **180 to 280** |
| `pause_max_ms` | 1,858 | 1,412 | 2,270 | 898 | 376 | 1,249 | |
| `bystander_p99_ms` | 4.2 | 5.8 | 4.6 | 4.4 | 2.8 | 3.8 | |

No answer was wrong, and no lease lapsed. The second old run failed, since it broke P4, but it also had the busiest host.

Every new run beats every old one in `working_s`, `regrow_s`, both errors, `idle`, `overhead`, `useful_work` and the pauses. The ranges of `packed_s` and of the handover overlap, so no gain is claimed there.
One late lapse of a quarter of a second makes a handover long. The host may have caused those, but they were not traced, and the first old run had one with the least waiting of all.

### `spike-cores` at 93e6371

One run for each column, on 32 cores. The first two are of [earlier versions](tracing-a-handover.md#spike-cores). In the last, with seed 2625776905, the cores waited 596 s for the host in 354 s, and the run failed for P4.
The old version did not run beside it, so this cannot tell a busy host from a regression. No answer was wrong.

| | earlier, idle host | earlier, busy host and slow disk | `93e6371`, busy host |
|---|---|---|---|
| `net_error` | 0.080 | **0.13** | **0.170** |
| `share_first_s`, `packed_s` | | | **3.5**, 3.3 |
| `working_s` | 2.5 | 2.2 | **16.7** |
| `net_handover_s` | | | **59** |
| `net_lapses` | **0.041** | | **0.296** |
| `regrow_s` | **10** | 2.6 | 2.4 |
| `pause_p99_ms` | **140** | **8,000** | **9,083** |
| `overhead` | **0.061** | | **0.099** |
| `useful_work` | 0.89 | | **0.727** |

### `spike-1000` at 93e6371

One run each, on different VMs of 32 cores. The new one had seed 2497483892, and its cores waited 7 s for the host. No answer was wrong and no lease lapsed. Both fail, since `regrow_s` is missing.

| | published before | `93e6371` |
|---|---|---|
| `net_error` | 0.053 | 0.054 |
| the owner has its share | 2.9 | 0.59 at first, and 3.2 for good |
| `packed_s` | **19** | **17** |
| `running_s` | **84** | **63** |
| `longest_decision_ms` | **211** | **194** |
| `moves_per_thread` | 0.43 | 0.48 |
| `steady_moves` | | 16,645 |
| `pause_p99_ms` | | 1,852 |

## Random loads at 8e1857e

These are all the runs, on new seeds. Three ran at a time beside the soak, each on 8 or 12 cores of its own, with its disks in memory. The harness called
the machine crowded in each. No answer was wrong. Whole cores are judged by `net_error`, and the others by `fair_error`.

| load | seed | `fair_error` | `net_error` | `idle` | crashes |
|---|---|---|---|---|---|
| `random-farms --fit 6,8` | 165973706 | 0.099 | 0.099 | 0.042 | 0 |
| `random-farms --fit 6,8` | 314747083 | 0.153 | 0.153 | 0.033 | 0 |
| `random-farms --fit 6,8` | 411887306 | 0.375 | 0.241 | 0.028 | 1 |
| `random-farms --fit 6,8` | 72671299 | 0.053 | 0.050 | 0.010 | 0 |
| `random-farms --fit 6,8` | 820497786 | 0.191 | 0.191 | 0.043 | 0 |
| `random-farms --whole-cores --fit 9,8` | 329620510 | 0.111 | 0.085 | 0.013 | 0 |
| `random-farms --whole-cores --fit 9,8` | 854426191 | 0.186 | 0.121 | 0.024 | 0 |
| `random --fit 6,8` | 299654337 | 0.805 | 0.805 | 0.015 | 0 |
| `random --fit 6,8` | 316771192 | 0.269 | 0.268 | 0.050 | 1 |
| `random --fit 6,8` | 400970213 | 0.129 | 0.129 | 0.024 | 0 |
| `random --fit 6,8` | 427613251 | 0.220 | 0.213 | 0.042 | 0 |
| `random --fit 6,8` | 472360682 | 0.333 | 0.315 | 0.042 | 2 |
| `random --fit 6,8` | 783578610 | 0.041 | 0.041 | 0.025 | 0 |
| `random --fit 6,8` | 847190401 | 0.032 | 0.032 | 0.009 | 0 |
| `random --whole-cores --fit 9,8` | 479099594 | 0.147 | 0.114 | 0.032 | 3 |
| `random --whole-cores --fit 9,8` | 698479612 | 0.125 | 0.141 | 0.005 | 1 |
| `random --whole-cores --fit 9,8` | 899687673 | 0.069 | 0.069 | 0.012 | 0 |
| `random --whole-cores --fit 9,8` | 948368484 | 0.048 | 0.040 | 0.015 | 1 |

In 299654337 a tenant's one thread, of 100 MB, was due a CPU and had 0.2 from start to end. We suspect that the large nodes' memory was full, and that no rule
makes room for the sake of CPU. 4794350c had 0.83 on that seed.

7a560f1 then ran four of the worst seeds once each, by the same judge, and missed on all four. It had 0.28 on 299654337, 0.11 on 316771192, 0.23 on 472360682 and 0.30 on 427613251.
So its planner did better on three, though these seeds were chosen for being bad for the new one.

In one run each of `peers-slurm` on eight cores, 7a560f1 freed all four nodes, 3c84cc3 none, 4794350c two and 187a15b2 none.

## The spike at 7a560f1

These runs had an idle VM with 32 AMD cores.

| figure | key | measured | runs | target |
|---|---|---|---|---|
| Until the borrower has made room | `packed_s` | 2.1 to 4.7 s | 3 | |
| Until it works again, and the owner has its share for good | `net_handover_s` | **3.6 to 6.2 s** | 3 | 2 s |
| The same, if the bystander's CPU is counted as due to the others | `handover_s` | 12 to 59 s | 9 | |
| Until the borrower has spread out again | `regrow_s` | **6.5 to 17 s** | 9 | 3 s |
| The worst error in a share, over any minute | `fair_error` | 0.074 to 0.086 | 3 | 0.10 |
| Work done, over that of the same CPUs natively | `useful_work` | **0.68 to 0.72** | 6 | 0.85 |
| Moves for each thread | `moves_per_thread` | **1.7 to 2.6** | 9 | 1.2 |
| A moving thread's pause, with its waits for pages, at the 99th percentile | `pause_p99_ms` | **1.0 to 1.9 s** | 3 | 30 ms |

## After the fixes for correctness

Apart from the next, the other sections are from before [these fixes](README.md#bugs). This is the full `spike`, three runs of each commit in turn, on an idle machine of 32 cores. Each commit ran its own harness, with new seeds.
The last column is from the earlier runs below, on another day.

| | `c28b9be` | `2b95b9a`, with the fixes | before the fixes |
|---|---|---|---|
| `handover_s` | 4.5 to 6.9 | **52 to 60** | 52 to 57 |
| the borrower is packed | 4.5 to 4.7 | 3.1 to 4.1 | 3.3 to 4.7 |
| `regrow_s` | 5.0 to 5.5 | **14 to 19** | 14 to 18 |
| `share_error` | 0.087 to 0.089 | **0.107 to 0.118** | 0.10 to 0.12 |
| `fair_error` | not measured | **0.16 to 0.18** | 0.11 to 0.17 |
| the bystander's 99th percentile, ms | 30 to 59 | 4.5 to 4.7 | 4 to 5 |
| pauses, 99th percentile, ms | 84 to 100 | 176 to 358 | |

No answer was wrong, and no lease was lost. Those first fixes did not mend the spike, which missed P4 in every run.

Its causes were traced later: [the owner's lapses](bugs/owner-keeps-falling-short.md), [the slow regrowth](bugs/spike-regrows-cold.md) and [the small tenants' miss](bugs/small-job-shares-a-core.md).
These are all the full runs that were made then, one for each column, on 32 cores. The host was crowded for the last three.

| | `203bcc6` | first draft | second draft | final | final | final |
|---|---|---|---|---|---|---|
| seed | 1 | 1 | 2 | 3 | 4 | 3 |
| seconds for which the cores waited for the host | 12 | 7 | 2 | **231** | **310** | **943** |
| `handover_s` | 58.1 | 13.7 | 14.2 | none | not kept | none |
| `regrow_s` | 12.0 | 6.1 | 9.3 | 6.3 | not kept | 16.1 |
| `share_error` | **0.130** | 0.089 | 0.078 | **0.161** | not kept | **0.322** |
| `fair_error` | **0.145** | **0.112** | **0.103** | **0.160** | **0.203** | **0.322** |
| `moves_per_thread` | 1.38 | 1.52 | 1.77 | 2.10 | not kept | 2.88 |

No answer was wrong. A copy with 8 nodes, smaller threads and its disks in memory ran once before and once with the final code, on 16 cores. The owner fell short in 6.1% of the windows and then in 0.8%, the last time after 59 s
and then after 29 s. `regrow_s` fell from 10.6 to 4.7, and `fair_error` from 0.072 to 0.057.

These three runs are of `aa0645c`, on a quiet host. No answer was wrong, and no lease was lost. One late lapse of the owner sets `handover_s`.

| seed | `handover_s` | the borrower is packed | `regrow_s` | `share_error` | `fair_error` | `moves_per_thread` |
|---|---|---|---|---|---|---|
| 764837779 | **59.0** | 2.4 | 9.2 | 0.074 | 0.096 | 2.29 |
| 45934450 | 7.4 | 4.8 | 6.1 | 0.075 | **0.107** | 2.65 |
| 1060788049 | 13.1 | 3.7 | 7.1 | 0.079 | **0.111** | 2.60 |

These two are from after [the nodes were told of new weights sooner](bugs/weights-wait-for-a-heartbeat.md), on a quiet host. A third, on a busy one, had a `fair_error` of **0.209** and no handover.

| `handover_s` | windows in which the owner fell short | the borrower is packed | `regrow_s` | `share_error` | `fair_error` |
|---|---|---|---|---|---|
| **53.4** | 4.6% | 2.7 | 6.5 | 0.075 | 0.099 |
| 12.0 | 2.3% | 4.3 | 5.8 | 0.073 | 0.098 |

These ran in turn with seed 11, on a host that was quiet but for the first run. No answer was wrong, and no lease was lost. `6daba43` [checks mapped blocks](bugs/mapped-input-rots.md), and has two fixes to shares that [were then undone](bugs/waiting-rank-loses-its-weight.md).

| | `7e3524f` | `6daba43` |
|---|---|---|
| `handover_s` | **57.7**, 6.1, **55.4** | **59.0**, 6.3, **57.6** |
| `regrow_s` | 7.7, 7.9, 9.9 | 11.0, 12.6, 6.0 |
| `share_error` | 0.087, 0.068, 0.080 | 0.079, 0.074, 0.074 |
| `fair_error` | **0.116**, **0.118**, **0.110** | 0.085, 0.078, **0.138** |
| `moves_per_thread` | 2.17, 2.17, 1.67 | 2.77, 2.42, 2.46 |

These are the last runs, in turn and with new seeds. The host was quiet but for the second run of `c28b9be`. No answer was wrong, and no lease was lost. The scheduler has not changed since `777b3ed`.

| | `c28b9be` | `777b3ed` |
|---|---|---|
| `handover_s` | 4.6, **52.0**, 11.8 | 16.7, **58.6**, **56.5** |
| the borrower is packed | 4.6, 4.6, 5.7 | 2.1, 3.9, 4.7 |
| `regrow_s` | 4.8, 5.7, 5.6 | 8.9, 6.5, 7.1 |
| `share_error` | 0.089, **0.101**, 0.083 | 0.073, 0.077, 0.080 |
| `fair_error` | not measured | 0.074, 0.077, 0.086 |
| `moves_per_thread` | 1.08, 1.14, 1.09 | 1.73, 2.20, 2.41 |
| pauses, 99th percentile, ms | 100, 92, 101 | **1,854**, **1,024**, **1,458** |

Five fault campaigns at `71e1f4e` were 1.7, 2.1, 2.1, 3.8 and 2.1% out without the time until lost threads were restored. With no time left out they were 6.0, **14.4**, **16.8**, 8.9 and **10.9%** out.

### Fair share on new loads

These are all the runs that were finished, on real processes. Two ran at a time, on separate cores, with their disks in memory, while other programs crowded the rest of the machine. No answer was wrong.
Those marked † are of `7e3524f`. The others have two more fixes, to [weights](bugs/waiting-rank-loses-its-weight.md) and to [capacity](bugs/thread-tours-crowded-nodes.md), which have since been undone.

The random loads had 8 cores and `--fit 6,8`. Their seeds had never been used, apart from the last two.

| load | seed | `fair_error` | `idle` | why it missed |
|---|---|---|---|---|
| `random` | 61001† | 0.017 | 0.005 | |
| | 61002† | 0.080 | 0.037 | |
| | 61003 | **0.162** | 0.046 | A node came back from a crash, and had no thread for 7.8 s. Several of 50 MB shared its link of 300 Mbit/s, so all arrived late. |
| | 61004 | 0.078 | 0.015 | |
| | 61005 | 0.084 | 0.009 | |
| | 61006 | 0.031 | 0.004 | |
| | 61007 | **0.112** | 0.028 | All ten tenants were 7 to 11% short. In the worst minute they had 92% of the capacity between them. |
| `random-farms` | 62001† | 0.045 | 0.005 | |
| | 62002† | 0.023 | 0.013 | |
| | 62003† | 0.032 | 0.017 | |
| | 62004 | 0.080 | 0.009 | |
| | 62005 | **0.101** | 0.019 | A tenant with naps of 0.25 s got too much. That was not traced. |
| | 62006 | 0.026 | 0.002 | |
| | 62007 | **0.496** | 0.012 | The nodes have quotas of CPU. After a crash their own work took over a third of those for 20 s, and the two small tenants lost more than the large one. The run replicated 5.1 GiB and moved 3.8. A later run had 0.265. |
| | 62008 | **0.198** | 0.017 | [A job whose ranks ended could not be moved](bugs/ending-ranks-pin-their-job.md). With that fixed, one more run had 0.019, but a `share_error` of **0.313**, for a tenant with one job of 3 s whose `fair_error` was 0.007. |
| `random` | 31005 | **0.269** | 0.034 | In the worst minute the tenants had 73% of the capacity, and [the nodes used most of the rest](bugs/quota-is-forgotten.md). It was 0.20 on another day. |
| | 31009 | **0.244** | 0.044 | The same, with 83%. It was 0.18 and 0.21. |

No pool and no streaming job was the cause of a miss. Four of the `random-farms` runs were also failed by `share_error`: 62008 with 0.198, and 62002, 62003 and 62005 with 29 to 261.
That figure has no least divisor. In 62002 a window holds only the last instant of a job, and the 14 ms that the job took to be cancelled. The other two were not examined.

| scenario | `fair_error` | `share_error`, where it is judged | |
|---|---|---|---|
| `share-fifty` | 0.062 | 0.062 | |
| `share-mixed` | 0.039 | 0.039 | |
| `share-threads` | 0.024 | 0.024 | |
| `share-lone`† | 0.033 | 0.053 | |
| `share-quick-naps`† | 0.028 | 0.058 | |
| `share-wrong-node`† | 0.019 | | |
| `share-hidden-quota`† | 0.032 | | |
| `share-lent-quota`† | 0.062 | | |
| `share-sleepers` | 0.093†, 0.097†, **0.106**, 0.088 | 0.087†, 0.092†, **0.102**, 0.085 | The tenant with naps of 1 s gets too much. Its threads use 0.2 CPU seconds after each nap is due, before all have seen the clock. |
| `share-solver` | **0.114** | | The spinner gets too much, in the first minute. The solver averages 5.76 of its 6 CPUs. |
| `share-spawners` | **0.352** | | The spinner gets what the [short children](short-children.md) leave. `idle` is 0.004. |
| `share-own-work`† | **0.445** | | The tenant with heavy checkpoints [pays for them](bugs/neighbour-pays-for-checkpoints.md). Its neighbour is 8% short. |

On the model, with those two fixes, 46 of the seeds 0 to 119 missed P4, by up to 72%, and 55 of the new seeds 50000 to 50119, by up to 79%. At `7e3524f` 47 and 57 did.

## What the fixes cost

These are the costs that a user or an operator would notice. Each link has the rest. The times are of one trial or a few, most on a busy machine.

| where | cost |
|---|---|
| [Long MPI messages](bugs/mpi-sends-are-all-eager.md) | One more round trip: 1 MiB takes 0.60 ms where it took 0.44. With `--recovery thread`, or over 128 ranks, it also waits for the log: 6.1 ms where it took 1.0. |
| [A child's message after a printed line](bugs/lost-child-loses-its-last-lines.md) | It waits until the line is stored. A thousand such round trips took 2.0 s where they took 0.09. |
| [A message or a line after a change to a file](bugs/cancel-after-a-crash-loses-files.md) | It waits until the log is on two machines. |
| [Joining a short child](bugs/joined-child-takes-quota.md) | 8 to 10 ms more, if the tenant has a quota. |
| [Reading an input](bugs/rotten-input-and-a-dead-node.md) | Each read is checked: 256 MiB take 40 ms where they took 28, and a small random read 7.8 µs where it took 2.5. |
| [Mapping an input](bugs/mapped-input-rots.md) | Each worker first checks and copies what it touches, at over a second for each gigabyte. If that does not fit in the node's free memory, a random read takes 63 µs where it took under 1. |
| [A job's start](bugs/cached-input-rots.md) | It waits while nodes hash its program and inputs, about half a second for each gigabyte. |
| [A cancel or a failure](bugs/cancel-after-a-crash-loses-files.md) | It waits for any replay, and for a checkpoint, or 10 s if none can be written. A job whose files cannot come [keeps its quota](bugs/files-given-up-on-a-timer.md) until somebody ends it. |
| [An allocation near the quota](bugs/freed-memory-is-needed-again.md) | It may wait for checkpoints, even with `--checkpoint-every never`. A refusal may come [five seconds later](bugs/received-mail-takes-the-quota.md). |
| [A small quota of memory](bugs/workers-outside-the-quota.md) | It allows fewer jobs at once, since each worker counts for 10 MiB. |
| [Heavy checkpoints on a full machine](bugs/neighbour-pays-for-checkpoints.md) | Their tenant pays for them: its threads got 0.5 CPUs where they had 0.67. |
| [Pthreads](bugs/spinning-pthread-keeps-its-turn.md) | One that computes while another could run is traced for some hundredths of its time. |
| [A receive beside a busy pthread](bugs/cut-turns-and-mail.md) | It logs one or two entries a turn. Programs whose pthreads share a port must be built again. |
| [A message beside another pthread](bugs/spin-that-counts.md) | With `--recovery thread` it waits for the log, so an exchange takes 2.4 ms where it took 48 µs. A preemption takes a checkpoint, even with `--checkpoint-every never`. |
| [An allocation while a node is away](bugs/absent-node-fails-an-allocation.md) | If the other nodes have no room, it waits until that node is back or forgotten. |
| [A refusal of memory after a fault](bugs/third-rank-leaves-mail-in-the-quota.md) | If unreceived mail is the reason, it comes only after three times the work that was lost. A change of leader begins that wait again. |
| [A cancel with no room for lost threads](bugs/cancel-loses-files-beside-an-empty-node.md) | It takes 20 s longer. |
| [A node without userfaultfd](bugs/input-rots-without-userfaultfd.md) | Each worker holds its program's code and constants in memory, and a random read of a mapped input that does not fit takes 85 to 640 µs. |
| [Nodes' disks](bugs/health-overlooks-a-dead-disk.md) | Each that holds a checkpoint syncs a small file every 5 s. |
| [A grant of quota](bugs/new-leader-holds-back-a-quota.md) | It waits for the catalog whenever the tenant passes another sixteenth of its quota. |
| [An unfinished line](bugs/printed-lines-are-torn.md) | In a job of several threads it shows only once it ends. |
| [Large clusters](bugs/thousands-of-orders-at-once.md) | At most about 1,000 orders to move are open at once, so a borrower on many hundreds of nodes shrinks in waves. |
| [Huge pages](bugs/huge-pages-zero-a-buffer.md) | Threads never get them. That was not measured. |
| [A node that nobody can dial](bugs/node-that-nobody-can-dial.md) | After about 40 s its threads go back to their checkpoints elsewhere. |
| [A drain](bugs/full-workers-block-a-drain.md) | Threads that lack mappings on every other node are checkpointed, [however long that takes](bugs/drain-loses-a-slow-cut.md), and wait. |
| [A move just after another](bugs/thread-is-moved-without-a-pause.md) | It waits for as long as the first stopped the thread, up to 30 s. |
| [Restarting a node](bugs/wrong-clock-after-a-power-loss.md) | It takes no thread while its clock is in doubt: five seconds if it is alone, and up to five minutes if two machines disagree. |
| [etcd](bugs/rot-in-one-etcd-member.md) | It takes 30 writes a second when idle, where it took 10, and its file may grow [to 8 GiB](bugs/etcd-quota.md). A controller that reaches only one member cannot lead. |
| [Controllers' disks](bugs/output-fills-the-catalogs-disk.md) | Each keeps 256 MiB free. After crashes a tenant can take [twice its limit](bugs/redelivery-takes-the-storage.md). |
| [Kernels](bugs/unreadable-page-becomes-zeros.md) | A machine booted with `proc_mem.force_override=ptrace` or `never` cannot be a node. |

All four formats changed, and are now `wire` 27, `record` 14, `catalog` 14 and `checkpoints` 8. Nothing converts the old ones, so a cluster from before the fixes must [start afresh](../docs/OPERATIONS.md#upgrades).

## The new scheduler

The journal has [its design](one-planner.md), [what was mended since](steady-planning.md), and [its earlier figures](one-planner-figures.md).
These are all the runs of the scheduler of `21ed6ab`, unless marked. Real runs each had a VM of 8 AMD cores, whose speeds vary. Targets are for the worst run.

### Against its targets

| where | target | measured | |
|---|---|---|---|
| `random` on real processes, seeds 9101 to 9120 | no miss | 11 miss; the median `fair_error` is 0.12, and the worst 0.61 | **missed** |
| | `idle` at most 0.05 | 0.044 at worst | met |
| `random` on the model, seeds 700000 to 700999 | no miss, bar 10 that no placement could avoid | 512 miss; the median is 0.10, and the worst 1.92 | **missed** |
| `share-fifty`, `share-mixed`, `share-threads`, once each | `fair_error` and `share_error` at most 0.10 | 0.092, 0.036, 0.014 | met |
| `share-sleepers` | the same | 0.097, 0.119 | **missed** |
| `share-solver` | 5.1 CPUs of work | 4.75 to 4.84 at `fce2ef1`; `fair_error` 0.375 | **missed** |
| `share-spawners` | `idle` at most 0.10 | 0.037 | met |
| | `fair_error` at most 0.10 | 0.74 | **missed** |
| `spike`, `spike-cold` and `spike-hot`, on the model | `fair_error` at most 0.10 | 0.036 at worst, but `spike-hot` is never packed | met, on the model |
| `spike-solver`, `spike-shuffle`, on the model | `fair_error` at most 0.10; `idle` at most 0.05 | 0.173, 0.146; 0.083, 0.058 | **missed** |
| | packed as soon as in `spike` | no handover in less than 49 s | **missed** |
| `spike-flap`, on the model | `fair_error` at most 0.10; `moves_per_thread` at most 2 | 0.208; 5.3 | **missed** |
| | `short_job_delay_p99_s` at most 0.5 | 0.08 | met, on the model |
| the demo | `handover_s` at most 2 s in nine runs of ten | in 4 of 18; the median is 3.0, and one run had none | **missed** |
| the fault campaign, at `d3be9e2` and without its gaps lent | P4 | kept in 30 of 30, by 5.1% at worst | met |
| the same at `eb68a14` | P4 | kept in 18 of 18, by 9.5% at worst | met |
| the same at `fce2ef1`, beside eight busy strangers | P4 | 24% and 41% out | **missed** |
| 1,000 nodes and 50 tenants | a plan in 20 ms | 13 ms when quiet, and 32 in a spike; 78 and 120 with every tenant on every node | **missed** |

The real seeds that miss are 9102 to 9104, 9109, 9110, 9112 to 9114, and 9117 to 9119. In 9117, jobs of 28 ms a thread spend much of their lives starting.
In 9109, a job of two uneven ranks gets two thirds of what it can use alone. The model's misses, by the worst tenant's kind:

| coupled, with faults | spawning | coupled | napping | short jobs | free |
|---|---|---|---|---|---|
| 128 | 113 | 102 | 77 | 48 | 44 |

**The model's figures are not measurements:** no program ran. Its scenarios had seeds 21 to 25 and `--model scenarios/hardware/one-machine.toml`.
Plans were timed with `cargo bench -p tidewater-scheduler`, on a machine whose load average was 28.

### `spike`

**The full `spike` is worse than with the first planner, and misses P4.** These are alternating runs in an idle sandbox of 32 AMD cores, each judged by its own harness. No answer was wrong.

| | `c28b9be` | `21ed6ab` |
|---|---|---|
| **`handover_s`**, against a target of 2.4 | 4.8, 4.2, 4.3 | **56.9, 55.5, 51.8** |
| `packed_s` | 4.8, 4.2, 4.3 | 3.7, 4.7, 3.3 |
| `working_s` | | 4.4, 5.0, 4.2 |
| share first reached | 0.30, 0.30, 0.30 | 1.1, 2.3, 2.2 |
| `share_s` | 4.4, 3.8, 4.1 | **56.9, 55.5, 51.8** |
| `resident_s` | | 56.9, 55.5, 51.8 |
| `regrow_s` | 5.8, 4.9, 5.0 | **14.1, 14.2, 17.7** |
| `share_error` | **0.115**, 0.083, 0.083 | **0.102, 0.109, 0.122** |
| `fair_error` | | **0.106, 0.152, 0.167** |
| `useful_work` | 0.77, 0.72, 0.71 | 0.78, 0.74, 0.70 |
| threads moved | 2,283, 2,343, 2,322 | 2,950, 3,432, 3,424 |
| pauses up to 8 MiB, p99 ms | 81, 77, 77 | 79, 114, 128 |
| bystander p99, ms | 43, 33, 47 | 4.9, 4.0, 5.4 |

The borrower makes room as soon as before, but the owner still falls under 90% of its share late in the spike, and the handover is counted until it no longer does. The cause was not traced in these runs.
On the model it falls short when small jobs land on its machines while it has no threads on the borrower's, so that weights cannot make up for them.

One run on another idle machine of 32 cores had the spike 70 s sooner, and was otherwise `spike`. It had no late lapse.

| `handover_s` | `floor_s` | `packed_s` | `share_s` | `resident_s` | `regrow_s` | `fair_error` | `share_error` | `useful_work` | pauses up to 8 MiB, p99 ms |
|---|---|---|---|---|---|---|---|---|---|
| 3.73 | 12.6 | 3.73 | 1.4 | 14.6 | 18.5 | 0.091 | 0.07 | 0.74 | 323 |

Of the 1,102 threads that moved back, 915 went to a node without their checkpoint, which is why regrowing is slow.

### `spike-early`

This is `spike` with its first timing. Each build had one run, in an idle sandbox of 32 AMD cores, and every answer was right. **Both miss P4.** [past-scale-runs.md](past-scale-runs.md#with-the-present-scheduler) has the scenarios of 10 to 1,000 nodes.

| | `handover_s` | `packed_s` | share first reached | windows short of it, % | `regrow_s` | `fair_error` | `share_error` | `useful_work` | `pause_p99_ms` |
|---|---|---|---|---|---|---|---|---|---|
| `da9da58` | never | 5.2 | 0.30 | 51 | 16.6 | **0.189** | **0.116** | 0.75 | 764 |
| `6b6de99` | 55.3 | 3.0 | 2.45 | 7.7 | 13.4 | **0.123** | **0.106** | 0.87 | 433 |

## Lazy loading, stealing and parking

The journal has their designs and their losing rivals: [lazy loading](lazy-loading.md), [stealing](stealing.md) and [parking](parking.md).

### On one machine

These are of `905215f`, **whose planner has since been improved,** in an idle sandbox of 32 AMD cores with one disk. Its three runs of `spike` alternated with those of `c28b9be`, each judged by its own harness.
The other scenarios were run once. **All were shortened:** the spike lasts from 70 to 90 s, or from 35 to 60 s in the cold ones, and `margin_s` is 20. So they are not the scenarios that the targets name.

| | `floor_s` | `packed_s` | `working_s` | **`handover_s`** | its target | `resident_s` | `regrow_s` | `useful_work` | pauses up to 8 MiB, p99 ms | bystander p99, ms (quiet) |
|---|---|---|---|---|---|---|---|---|---|---|
| `spike` at `c28b9be` | 12.7 | 5.9, 5.6, 5.9 | | 9.9, 11.4, 12.2 | | | 6.5, 8.9, 9.0 | 0.74, 0.70, 0.80 | 85, 86, 93 | 71, 76, 99 (7 to 9) |
| `spike` | 12.6 | 3.1, 3.9, 2.8 | 3.8, 3.9, 3.4 | 19.8, never, 19.3 | 2.4 | 19.8, never, 19.3 | never, 14.1, 16.0 | 0.82, 0.87, 0.75 | 342, 1,924, 838 | 7.0, 6.1, 6.9 (4.0 to 4.4) |
| `spike-sweep` | 12.6 | 4.7 | 7.3 | never | as eager | never | 16.2 | 0.76 | 5,113 | 6.7 (4.3) |
| `spike-cold` | 12.8 | 17.1 | 17.1 | never | 14.0 | never | 15.2 | 0.77 | 40 | 5.3 (4.0) |
| `spike-10g` | 1.27 | 4.2 | 4.2 | 22.5 | 2.2 | 22.5 | 10.4 | 0.84 | 79 | 10.2 (3.8) |
| `spike-slow` | 12.2 | never | never | never | 4.8 | never | never | 0.69 | 723 | 36 (33) |
| `spike-crash` | 12.7 | 4.7 | 4.9 | 19.6 | 4.5 | 19.6 | 16.3 | 0.82 | 123 | its peer died |

**Every target for `handover_s` is missed, and so is P4:** `fair_error` was 0.15 to 0.20. In `spike`, `share_error` was 0.11 to 0.13, against 0.20 to 0.25 at `c28b9be`. `recovery_s` was 3.7 against a target of 3.5.
The bystander meets its target in `spike` and `spike-cold`, and the pauses do in `spike-cold`. No answer was wrong.

- In every run that has a `handover_s` at `905215f`, it is `share_s`: the owner still fell short late in the spike.
- In `spike`, the first thread lands after 0.3 to 0.5 s, and nine tenths have landed after 2.3 to 2.7 s. One thread in eight goes to a node without its checkpoint, and 1.6 to 2.1 GB are sent where the changed pages are 0.8.
- In `spike-cold`, nine tenths had landed after 10.5 s, and the rest were ordered late. In `spike-10g` the moves take CPU that the machine does not have.
- Logged messages of the bystander took 95 to 127 ms at p99 in the warm handover, against 22 to 25 before it and 190 to 286 at `c28b9be`. All the nodes' logs share the disk from which pages are loaded.

### On 16 four-core VMs

This is the full `spike`. With default flags each node offers four CPUs and measures its own link, at 2.7 to 6.5 Gbit/s. `floor_s` is then 1.7 to 2.2, so the target for `handover_s` is about 1 s.
`useful_work` is over all 64 cores, and its target is 0.80. These are all the full runs.

| build | flags | `packed_s` | `working_s` | `handover_s`; `resident_s` | `useful_work` | `fair_error` | pauses up to 8 MiB, p99 ms |
|---|---|---|---|---|---|---|---|
| before the background reader was slowed | default | 16.0 | 23.9 | never | 0.71 | 0.37 | 214 |
| | `--cpus 3.5` | 26.8 | 28.7 | never | 0.75 | 0.29 | 193 |
| shortly before `905215f` | default | 3.1 | 6.6 | never | 0.69 | 0.32 | 153 |
| | `--cpus 3.5` | 2.2 | 4.5 | never | 0.78 | 0.21 | 144 |
| | `--cpus 3` | 3.3 | 5.0 | 42.6; 46.8 | 0.68 | 0.14 | 187 |
| `905215f` | default | 1.7, 1.8, 2.9, 3.1, 2.9 | 3.2, 3.2, 2.9, 8.0, 4.2 | never | 0.80, 0.80, 0.67, 0.80, 0.77 | 0.28 to 0.31 | 159 to 315 |
| `652fa66`, with a later planner | default | 2.2, 2.1 | 9.0, 5.8 | never | 0.75, 0.78 | 0.34, 0.32 | 215, 205 |

**The handover is never reached with default flags, because the owner never has 90% of its part of 64 CPUs.** In the spike the tenants get 45 to 53 of them. The rest goes to the network, which is a tunnel
that runs on the same cores, to the host, and to ranks that wait for one another across it. The planner also goes on moving some 20 threads a second. Offering fewer CPUs narrows the gap between what is promised and what is delivered, but does not close it, so the default is unchanged.
In the last two runs one node of the 16 got no figure for its link, and so was not paced. The bystander's p99 was 315 ms in one of them, and 20 to 45 in all the other runs.

**`spike-hot`** was run once at `652fa66`, in full, on seven of these VMs with the scenario's CPUs, memory and link speed as flags. The borrower was never packed, `share_s` was 19.7 against a target of 2,
and `fair_error` was 0.30. [Parking](parking.md#it-does-not-yet-help-spike-hot) does not help until the planner orders hot threads away.

### A neighbour's messages, logs and checkpoints

`micro-neighbour`, six runs on 8-core VMs. Another tenant's bulk fills the link, at about 112 MB/s. The figures are p99 in ms: the median of the runs, and the worst.

| | quiet | beside moves | beside background checkpoints |
|---|---|---|---|
| a message's round trip | 1.4; 2.6 | 1.4; 5.9 | 2.3; 56 |
| the same, logged | 4.4; 11 | 4.1; 21 | 6.0; 68 |
| a checkpoint of 256 KiB | 14; 23 | 14; 33 | 16; 21 |

The 56 and the 68 are of one run, and were not traced.

## Coupled jobs

Each cell is the worst of three runs in turn with Open MPI 4.1.4 over TCP, as a multiple of its time. Each rank had a node of one CPU that declared its own machine, and was checkpointed every 2.5 s.
Every answer agreed with Open MPI's. **Misses are in bold.** [The journal](coupled-targets.md) has what was tried for each, and the bottlenecks.

On one machine, 16 ranks ran in an idle sandbox of 32 cores and the rest on VMs of 8, at `9e8387e`. The separate machines were VMs of two or three cores, with a round trip of 1 ms.
They were measured twice. The *earlier build* lacks the setting of `malloc` that LULESH gains by, the parallel copy of checkpoints, and the planner's and governor's later changes. At `9e8387e` the VMs' hosts were so busy
that Open MPI itself took up to three times as long as before, so that column shows little.

| work | target | one machine | separate machines, the earlier build | at `9e8387e`, on busy hosts |
|---|---|---|---|---|
| solver, 4 ranks, halos of 8 KiB | 1.15 | **1.17** | 1.06 | 1.03 |
| and it reads the clock | 1.15 | 1.14 | **1.20** | 0.89 |
| and halos of 512 KiB | 1.15 | **1.17** | 1.02 | 0.93 |
| solver, 16 ranks, halos of 8 KiB | 1.15 | **1.24** | **1.58** | **1.39** |
| and it reads the clock | 1.15 | **1.21** | **1.29** | **1.73** |
| and halos of 512 KiB | 1.15 | **1.45** | 1.13 | **2.38** |
| `seismic`, 4 ranks, in steps of 1 ms | 1.15 | **1.27** | **1.33** | 0.67 |
| `seismic`, 16 ranks | 1.15 | **1.25** | **1.30** | **1.64** |
| CoMD, 4 ranks | 1.15 | 1.10 | **1.18** | 0.90 |
| CoMD, 16 ranks | 1.15 | not measured | 1.08 | 0.88 |
| LULESH, 8 ranks, since it needs a cube | 1.15 | 0.86 | **1.26** | 0.90 |
| round trip of 8 bytes, between two ranks | 2 | **2.44** (median 1.45) | 1.27 | |
| of 1 MiB | 3 | 2.97 | 0.91 | |
| a wildcard receive in each trip, over our own plain trip | 1.2 | 1.20, of medians | 1.13 | |
| a clock read in each trip, likewise | 1.2 | 1.18, of medians | 1.14 | |
| 64 uneven ranks, Open MPI's time over ours, on nodes of one CPU | at least 1.3 | **1.00** | **1.01** | |
| on nodes of four CPUs | at least 1.3 | **1.13** | | |

Two earlier sets on one machine gave 1.30 and 1.08 for the first row, 1.14 twice for the second, and 1.17 and 1.25 for the third. They gave 1.38 and 1.32 for `seismic` at four ranks, 1.68 and 1.46 for the short trip, and 3.30 and 2.41
for the long one. The wildcard had 0.80 and 1.20, and the clock 1.13 and 1.41; those loops do not run in turn with the plain one, and a VM's speed wanders by more than the margin.
Single earlier runs of the uneven ranks, with another seed, gave 1.11 and 1.32, where a perfect balance would give 1.8. The solver is `scenarios/peers/solver.c`. Some of the earlier build's runs lasted only 5 to 7 s, and so spanned two checkpoints.

| | measured | target |
|---|---|---|
| a solver of 200 MiB a rank beside a first checkpoint and a handover, one run in the sandbox | a stall of 147 ms, and 0.92 of its speed | 250 ms; 0.85 |
| the same on six VMs of three cores, with the earlier build | **328, 496 and 413 ms; 0.82**, 0.90 and **0.83** | |
| the same on one VM of 8 cores for 12 declared CPUs, with the earlier build | 249 and 239 ms; **0.62 and 0.61** | |
| the delay of its output through checkpoints | at most 0.27 s in two runs | 1 s |
| the pause when four ranks move at once, over links of 1 Gbit/s, by hand or by a drain | 457 to 498 ms in four runs of each | 603 |
| the same with two ranks to a link | 905 to 946 ms | 1,107 |
| sixteen ranks, by a drain | 492 to 505 ms | 583 |
| a round trip through memory, of 8 bytes and of 1 MiB | 0.46 and 1.33 times Open MPI's over TCP | |

[Both kinds of recovery, with crashes](job-recovery.md#both-kinds-of-recovery-on-both-kinds-of-job), and [collectives](direct-path.md#collectives) have their figures in the journal.

## The first planner, in brief

**The next three sections are of the first planner, as it stood at `c28b9be`** or at the earlier commit that each names. It has been retired.

- **On a machine that delivers its CPUs, the warm handover takes 4.3 to 5.1 s**, against a target of 4.9 and 12.6 s for the wire. The cold one
  meets its target. `share_error` is 0.05 to 0.08 on Intel cores, and 0.09 to 0.11 on AMD.
- **P4 is still missed** in `spike-cold` on AMD (0.111), in `spike-hot` (up to 0.109), now and then through faults (0.104 and 0.110), and wherever machines have less CPU than their nodes offer.
- `useful_work`, the bystander's latency and usually `share_s` miss their targets.

No scenario has had the five runs that its targets ask for.

## The spike, on one machine

Real bytes, 16 nodes behind links shaped by the kernel, all on one disk. `cargo xtask bench SCENARIO` repeats each.

Two things make these figures kinder than earlier ones. A waiting rank now [spins](short-waits.md), which counts as CPU received and is worth
about 0.03 of `share_error`. And `spike` [warms up for 60 s longer](keeping-the-share.md#when-moves-crowd-the-tenants), so that the borrower's first checkpoint is over.

### On 32 Intel cores

Every run of `3ad4114`, on an otherwise idle machine. The first `spike` and `spike-hot` are of `51dab8e`, which differs only for moves that users ask for.

| | `spike` | `spike-cold` | `spike-crash` | `spike-10g` | `spike-hot` | target |
|---|---|---|---|---|---|---|
| **`handover_s`** | **4.61, 4.71, 5.05** | **13.2, 13.5** | 4.52 | 2.71 | 19.1 | |
| its target | 4.89, 4.92, 4.88 | 15.6, 15.8 | about 18 | 2.38 | 24.8 | |
| `floor_s` | 12.5, 12.6, 12.5 | 12.6, 12.8 | 12.5 | 1.25 | 16.2 | |
| share first reached | 0.30, 0.25, 0.25 | 0.30, 0.25 | 0.30 | 0.25 | 0.25 | |
| `share_s` | 0.30, 0.60, 4.35 | 10.9, 12.4 | 0.65 | 2.40 | 4.6 | 0.5 |
| windows short of the share, % | 0, 0.1, 0.6 | 0.3, 1.4 | 0.3 | 3.0 | 7.4 | |
| `regrow_s` | 8.1, 6.3, 8.7 | 14.8, 14.4 | 6.2 | 3.5 | never | 7.9 for `spike` |
| `useful_work` | 0.68, 0.78, 0.69 | 0.66, 0.78 | 0.61 | 0.84 | 0.82 | 0.90 |
| pauses of 1 to 8 MiB, p99 ms | 85, 90, 85 | 33, 39 | 82 | 59 | 4 | 100 |
| bystander p99, ms | 10, 9, 9 | 12, 6 | 2,995 (its peer died) | 23 | 87 | 5 |
| the same when quiet | 3.4, 2.8, 3.0 | 3.8, 2.5 | 2.8 | 3.1 | 1.5 | |
| `share_error` | 0.063, 0.051, 0.059 | 0.079, 0.065 | 0.056 | 0.050 | **0.109** | 0.10 |

In `spike-hot` the 2 GB thread paused 6 ms, no thread was sent more than 1.18 times, and 500 MB threads stalled for up to 3.9 s. A thread's size now
includes the mail that it keeps. [Three runs just before](large-hot-threads.md) had a `share_error` of 0.107, 0.102 and 0.087.

### On 32 AMD cores, against the baseline, `dee073c`

Alternating runs, on a VM that ran nothing else. **Its host was short of cores:** the VM waited 220 to 520 CPU-seconds for it in each `spike`, where under 5 is usual.
The cold runs are older, and of a quieter host.

| | `spike`, `dee073c` | `51dab8e` | `spike-cold`, `dee073c` | `f08b12c` |
|---|---|---|---|---|
| **borrower packed** | 23.3, 16.9, 10.2 | **5.0, 6.0, 5.3** | never, never, never | 13.6, 13.1, 13.3 |
| `handover_s` | 59.9, never, never | 56.5, 43.9, 51.4 | never, never, never | 13.6, 15.6, 57.2 |
| `floor_s` | 9.3, 9.2, 10.8 | 12.7, 12.6, 12.7 | 11.2, 10.3, 10.9 | 12.7, 12.5, 12.5 |
| windows short of the share, % | 70, 82, 71 | 24, 46, 2 | 35, 59, 49 | 16, 17, 22 |
| `regrow_s` | 20.3, never, never | 6.9, 9.2, never | never, never, never | 14.8, 15.6, 16.3 |
| `useful_work`, at most | 0.72, 0.78, 0.79 | 0.77, 0.74, 0.76 | 0.77, 0.62, 0.74 | 0.82, 0.75, 0.70 |
| `pause_p99_ms` | 410, 494, 472 | 107, 98, 100 | 394, 636, 278 | 74, 59, 120 |
| bystander p99, ms | 33, 43, 44 | 51, 52, 49 | 70, 140, 87 | 61, 41, 126 |
| the same when quiet | 50, 32, 22 | 8, 15, 7 | 29, 44, 29 | 4.5, 7.1, 5.0 |
| `share_error` | 0.28, 0.25, 0.23 | **0.28, 0.29, 0.19** | 0.16, 0.22, 0.29 | 0.12, 0.14, 0.15 |

`dee073c`'s cold runs count as never packed partly because a node's own process may now grow by only 64 MiB; in two of them its
workers were emptied after 26 and 36 s.

So `3ad4114` was run again, alone, on another such VM, which waited 6 to 8 s. These are all three runs.

| | `handover_s` | its target | `share_s` | `regrow_s` | `useful_work` | pauses of 1 to 8 MiB, p99 ms | bystander p99, ms (quiet 5) | `share_error` |
|---|---|---|---|---|---|---|---|---|
| `spike` | **4.36, 4.26** | 4.95, 4.86 | 4.3, 4.1 | 4.7, 6.4 | at most 0.80; 0.74 | 78, 84 | 53, 26 | 0.090, 0.090 |
| `spike-cold` | **13.4** | 15.5 | 12.9 | 14.9 | 0.73 | 35 | 28 | **0.111** |

The cold run's error is the borrower's. In like runs it lost a quarter of its CPU for the 13 s of its moves, and was repaid little of that.

### What holds the missed figures back

| figure | bottleneck |
|---|---|
| `share_s`, the bystander, `spike-10g` | Moves take about six cores beside the tenants' 24, and the kernel then leaves threads queued while cores idle. One short window in the moves sets `share_s`. [Less CPU for each byte](cost-of-a-move.md) helped; [priorities, pinning and more runners](keeping-the-share.md#when-moves-crowd-the-tenants) did not. |
| `useful_work` | Tenants get 99% of the CPUs, but do less with them than natively. The aligner takes 55 to 64 µs a page, partly for 16 copies of its index in one cache. Its native run, the yardstick, took from 38 to 52 within two hours. |
| `regrow_s` | The way back takes about 6 s, and evening out memory then sometimes moves a few large threads whole. |
| `spike-hot` | The links cannot bring the borrower back in time: see [large hot threads](large-hot-threads.md). |
| an owner that is one large job in lockstep | It cannot use a part of a node: see [keeping the share](keeping-the-share.md). |

## The spike, on separate machines

`spike` and `spike-cold` on 16 VMs, and `spike-fleet` and `spike-fleet-cold` (13,200 threads, 50 tenants, 94 GiB) on 100. Each VM has two AMD
cores, of which its node offers 1.5, and its own disk. The controller is on one more. CPU is as the nodes reported it.

With half of the VMs sending to the other half, a link carried 2.1 to 3.7 Gbit/s among the 16 (mean 2.9), and 1.9 to 3.7 among the 100 (mean 2.6), bar one
at 0.25. A round trip takes 1.7 ms. **The network is a tunnel, which costs its receiver half a core for each Gbit/s.** The spare half core
pays for 1 Gbit/s, so that is what the nodes were told, and `floor_s` is for that. These are all the runs, one of each.

| VMs | run | commit | `floor_s` | at the measured speed | **packed** | `handover_s` | `regrow_s` | `useful_work` | `share_error` | `pause_p99_ms` |
|---|---|---|---|---|---|---|---|---|---|---|
| 16 | warm | `e6aa3f5` | 13.2 | 4.6 | 16.7 | 53.2 | 11.9 | 0.56 | 0.28 | 461 |
| 16 | warm, the link never helping the disk | `73d678c` | 13.2 | 4.6 | 13.0 | 50.7 | 17.7 | 0.59 | 0.24 | 100 |
| 16 | warm | `0a3f4f6`† | 13.4 | 4.7 | **7.7** | never | 5.3 | 0.81 | 0.21 | 111 |
| 16 | cold, with a needless wait of 12.8 s that is now mended | `e6aa3f5` | 13.3 | 4.6 | 28.5 | 59.8 | 16.5 | 0.58 | 0.27 | 200 |
| 16 | warm, with faults | `e6aa3f5` | 13.3 | 4.6 | 21.1 | 59.6 | 12.2 | 0.42 | 0.39 | 452 |
| 16 | cold, with faults | `73d678c` | 13.3 | 4.6 | 30.8 | 57.7 | 25.6 | 0.44 | 0.40 | 472 |
| 100 | warm, its readers at a low priority that is now gone | `379578c` | 13.2 | 5.0 | 25.8 | never | 14.6 | 0.78 | 0.28 | 120 |
| 100 | cold | `379578c` | 13.7 | 5.2 | 51.8 | never | never | 0.65 | 0.32 | 1,441 |
| 100 | warm, with faults | `0a3f4f6`† | 10.1 | 3.9 | 25.1 | never | never | 0.61 | 0.42 | 361 |

† With the readers of warm moves at the usual priority, as they are from `92af1a8`.

- **Every answer was right,** of 7,875 jobs, and at 100 machines no lease was lost without a fault.
- **The faults** came 2 to 6 s into the spike: one VM lost power, and with it all unsynced writes, and two others (ten, of the 100) were cut off for 8 s.
  Their threads had new nodes 3.7 to 5.1 s later, lease included. How long they then took to load was not measured.
- **No run met its target for `handover_s`, or kept P4.** The owner gets about nine tenths of its share in the spike, so windows keep falling short of
  90%. The likely cause is that two cores are too few for the tenants, the tunnel and the moves. Outside the spike, the solver's lone jobs have steps that are shorter than
  a round trip. They use under half of the CPUs that they are counted as wanting, and the borrower gets the rest. Within the spike,
  three 16-VM runs without faults divided the CPU that there was 39 to 61, where 40 to 60 is due.
- **Cold moves keep to the floor, until one machine lags.** On 16 VMs they took 14.2 s. On 100, 36 of the 37 receivers were done 18.2 s into the spike. The last
  held the four threads to which all 12,000 report, had no CPU to spare, and took 57 s. Nothing steers moves away from such a machine.
- **Warm moves are bound by the receivers' CPU,** because these VMs are slow to hand out fresh memory. A warm run without faults has not been repeated on 100 since its readers were mended.

[The journal](fleet.md) has what these runs found. [past-scale-runs.md](past-scale-runs.md#on-100-machines) has 1,000 nodes on the same 100 VMs.

**Processors.** All 116 VMs had the same processor and flags, and no network joined them to an Intel machine, so no *live* move between kinds was tried. Instead a
cluster was killed on Intel, and its folders were started again on AMD. A job that had been admitted for both went on from its checkpoint, with
AVX-512 registers in use. It saw the same `cpuid` before and after, and gave the native answer to the last bit. A job admitted for Intel alone waited, and said why.

## Fair share without a spike

`share_error` at `7553355`, every run, on idle 8-core VMs. The promise is 0.10, and no run broke it.

| scenario | |
|---|---|
| `share-fifty`: 50 tenants of unequal weights, who arrive within a second | 0.026, 0.029, 0.027 |
| `share-mixed`: 45 tenants, most with one thread or two | 0.019, 0.018 |
| `share-threads`: 6, 60 and 600 threads | 0.004, 0.007 |
| `share-sleepers` | 0.032, 0.033, 0.036 |
| `share-lone`: one thread that is due a whole core | 0.004 |
| the same at `859489a`, with the node, the controller and the harness on its two cores too | 0.069, 0.071, 0.063 |

Through faults, 45 short campaigns were at most 0.055 out. But [an independent audit](audit.md) found a light tenant 0.110 over its share after a machine came back
empty, and [at 1,000 nodes](past-scale-runs.md#faults) one was 0.104 over. The demo's windows are short, and have given 0.24 to 0.4.

## Single costs

`cargo xtask bench micro`. Unless marked, commit `133885c`, three runs on an idle VM, alternating with `dee073c`.

| | measured | target |
|---|---|---|
| `align`, over native, from submission | 1.13, 0.97, 1.10 | 1.03 |
| `seismic`, likewise | 1.07, 1.00, 0.99 | 1.03 |
| `seismic` again at `5ccdfc8`: the ratio of medians of five pairs, on each of four idle VMs | 1.034, 1.013, 1.016, 1.028 | 1.03 |
| an idle thread, KB | 95, 95, 95 | 128 |
| one move of 64 KiB, ms | 8.3, 11.2, 9.7 (TCP 0.2) | |
| of 8 MiB, over a TCP copy | 2.7, 3.0, 2.9 (`dee073c` 2.5, 2.4, 3.1) | 1.2, **missed**: starting a worker and two commits take 8 ms |
| of 500 MiB | 1.27, 1.18, 1.13 (1.33, 1.15, 1.47) | |
| 500 threads of 8 MiB, over four TCP streams | 0.39, 0.37, 0.47 (0.40, 0.45, 0.48) | 1.2; a move uses up to four streams from each node |
| 100 threads run again after a kill, s | 4.5, 5.1, 5.1; at `ffc20ac` on an idle VM 3.8, 4.0, 3.9, and up to 4.5 when its host was busy | the 3 s lease + 2 + the wire |
| a checkpoint of 256 MiB with 0, 1, 16, 256 MiB changed, ms | 5, 9, 56, 673 (medians) | follows the bytes changed |
| an 8-byte round trip in a worker, µs (`f3b61fe`, one run on an idle machine) | 2.57 (`dee073c` 4.7 to 4.9 on an idle VM) | 2, **missed** |
| the same after the gate was trimmed, on an idle AMD VM | 2.46, 2.41, 2.35 | 2, **missed** |
| across nodes, over a TCP ping-pong (the run of `f3b61fe`) | 0.51: 33 µs, spinning, against 65, sleeping (`dee073c` 4.1 to 4.8) | 3 |

Logging and checkpoints cost `align` under 3%. Writing `seismic`'s takes 1.8% of its CPU, down from 3.6%, but with its ranks on four nodes routing
its halos costs about 25% more: see [a message's path](message-path.md).

## Elsewhere

- [Scale](past-scale-runs.md): 1,000 nodes and 200,000 threads, faults at that size, the soak, and a model of the full target.
- [Beside Open MPI, Ray and Slurm's preemption](peers.md), with where Tidewater loses.
- [Ways of moving](move-methods.md), [warm moves](warm-moves.md) and
  [storm control](storm-control.md), each against its alternatives.
- The simulator kept every promise for a million seeds (16.7 million faults), once
  [the one bug that they found](holders.md#one-copy-needs-the-operators-word) was fixed.
  [Faults on real processes](faults.md) and [the audits](audit.md) have their own records.
- From a fresh copy, as a user without root, `protoc`, `cmake` or `clang`, and with etcd on `PATH`, `cargo xtask demo` and `cargo xtask test` both passed on 8 cores (`4e79838` with `3c9db11`) and on two (`c1e4629`; the tests took 31 minutes once built).
  They named what they skipped: power loss, partitions and full disks, which need root; the demo's shaped links; and the tests that need Open MPI or Chromium, which were not installed. A few tests that need a feature of the processor or kernel say that they skipped only under `--nocapture`.
- All of [the third-party programs](../docs/THIRD-PARTY.md) but `bwa index` were run again in both ways on a later build and an 8-core machine, with 50 to 124 moves each, and again gave their native answers.

## Taken out of the manual for 0.4.0

These were in `docs/RESULTS.md` until [later runs](runs-of-0.4.0.md) replaced them, or the planner changed. A † marks what had not been measured again on 0.3.0.

### Spikes

In `spike-flap`, one run under the objective had a `net_error` of **0.18**, and 3.35 moves for each thread over 20 spikes.

In `spike-stock` the borrower is bwa and samtools, on S3. One run of `cargo xtask bench` for each row, on a 32-core VM, published the native alignments:

| | `net_error` | `working_s` | its target, 1.2 × `floor_s` + 1 | `regrow_s` |
|---|---|---|---|---|
| `spike-stock` | **0.112** | **6.6** | 4.1 | 6.0 |
| `spike-stock-crash` | 0.095 | 6.4 | 7.2 | **over 30** |

On 16 separate VMs of four cores, with default flags and `--cluster`, the borrower was packed and back at work in 2.0 s, in one run. But **the owner
fell short in 54% of the spike's windows, and `net_error` was 0.12.** [The journal](sixteen-machines.md) says
why. In `spike-hot`, whose threads rewrite heaps of 500 MB, **the borrower is never packed,** since that would cost it 12% of its share.

### Shares

P4 allows a `fair_error` of 0.10. Each `share` scenario ran once or twice by `cargo xtask bench SCENARIO`, on 8 cores of a busy
32-core VM. [The random loads](random-loads.md#real-processes) each had cores of their own, and those with `--fit 6,8` had their disks in memory.

| scenario | `fair_error` | why it misses |
|---|---|---|
| `share-mixed`, `-threads`, `-lone`, `-solver`, `-spawners`, `-sleepers`, `-quick-naps`, `-wrong-node`, `-hidden-quota` and `-lent-quota` | 0.001 to 0.082 | |
| `share-fifty` | **0.15 to 0.22**† | One of the lightest tenants gets too much while the workers start. |
| `share-own-work` | **0.48** | The tenant with heavy checkpoints pays for them. With that work counted as its service, `net_error` is **0.16**. |
| `random` with `--fit 6,8`, 4 new seeds | 0.012, 0.047, **0.23, 0.44** | Both misses have crashes. [Ten more seeds](random-loads.md#real-processes) ran before the last changes, and **6 missed, by up to 0.86.** |
| The same with `--whole-cores --fit 9,8`, 3 new seeds | a `net_error` of 0.071, **0.11, 0.22** | Not traced. 0.2.0 had 0.058, 0.13 and 0.21. |
| `random` under today's planner, 4 new seeds, the last with whole cores | a `net_error` of 0.036, 0.046, **0.16, 0.21** | CPU was free on the borrower's own nodes, and a tenant waited for its checkpoints. |

On three other seeds with whole cores and a quiet VM, an earlier form of the arbiter took `net_error` from pacing's 0.049, 0.092 and **0.30** to 0.028, 0.095 and **0.21**, and `idle` from at most 0.028 to at most 0.006.
In single runs of the `cores-*` scenarios it has 0.02 to 0.05, against 0.07 to 0.14 with `--node-arg=--no-arbiter`, and adds up to 2 points of `overhead`. [The journal](arbiter-by-default.md) has each run.

In the six fault campaigns of one `cargo xtask test`, the worst share in any minute was 0.9 to 3.6% out, and [more on crowded cores](weights-in-a-recovery.md). No time is left out of those
figures. On the model, where no program runs, **47 of 100** loads miss (`cargo xtask random 300..400 --fit 24,16`).

### Costs

`cargo xtask bench micro-NAME` runs each of these, over loopback. They are from one run on 8 AMD cores of a busy VM.

| name | measures | measured | target |
|---|---|---|---|
| `compute` | One rank of the aligner, and of the solver, over its native time | 1.03, 0.80 | 1.03 |
| `idle` | The memory of an idle thread | 102 KB | 128 KB |
| `messages` | A round trip of 8 bytes within a worker | **5.0 µs** | 2 µs |
| | The same between nodes | 21 µs | |
| `moves` | One cold move of 64 KiB, 8 MiB and 500 MiB | 13, 22 and 434 ms | |
| | The same on an idle VM of 32 cores | 19, 30 and 196 ms | |
| | That of 8 MiB, over a plain TCP copy, on either | **3.0** | 1.2 |
| `large` | One thread of 2 GB between nodes of 1, 2 and 4 cores, over the speed of as many plain TCP copies | 0.81, 0.95, 0.97 | 0.8 |
| | The nodes' CPU for that, over TCP's | **1.2 to 1.7** | 0.9 |
| `tiny` | The CPU for one tiny move | **1.2 ms** | 0.4 ms |
| `checkpoints` | A checkpoint of 256 MiB, with 0, 1, 16 and 256 MiB changed | 5, 12, 70 and 707 ms | |
| `recovery` | From a node's death until its 100 threads run again, with its lease of 3 s | 3.9 s | 5 s, and the transfer |

### An array

`python3 tests/cases/queue/many-trivial-tasks.py 100000 16` ran once, with the controller and all 16 nodes on 16 cores of a busy VM. The array was
accepted in 0.03 s, and ran at **881** tasks a second against a target of 1,000. The leader's longest decision took 22 ms, and nothing stayed reserved.
Each task costs [15 ms of CPU](queue.md#the-rate), most of it to start a worker.

### Beside Open MPI

`cargo xtask bench peers-NAME` runs the same source under Tidewater and under Open MPI 4.1.4 over TCP, in turn. Each rank has
a node of one CPU, all on one VM of 32 cores. The figures are Tidewater's time over Open MPI's, from three runs of each.

| name | work | of the medians | worst pair | target |
|---|---|---|---|---|
| `ping-pong` | a round trip of 8 bytes, which takes 35 µs | **2.4** | **2.7** | 2 |
| | the same from any source, and with a clock read | 1.7, 1.7 | 1.97, **2.2** | 2 |
| | a round trip of 1 MiB | **2.6**† | **3.0**† | 1.3 |
| `solver-4` | a solver with steps of 4 to 5 ms at 4 ranks: plain, with a clock read, and with wide halos too | 1.00, 1.11, **1.40** | 1.05, 1.11, **1.40** | 1.15 |
| `solver-16` | the same at 16 ranks | **1.29, 1.24, 1.48** | **1.37, 1.24, 1.51** | 1.1 |
| `seismic-4` | the example, with steps of 1 ms, at 4 ranks | 1.03 | 1.05 | 1.15 |
| `seismic-16` | the same at 16 ranks | **1.30** | **1.38** | 1.15 |
| `uneven` | 64 uneven ranks, which Tidewater may balance | **1.00**† | | 0.77 |

Small separate VMs do worse. The journal has [the bottlenecks](coupled-targets.md), and a comparison with
[Ray](peers.md).

### Beside requeueing

In `cargo xtask bench peers-slurm`, a borrower has 256 MiB on each of six nodes, and another tenant wants four of them for 9 s. Slurm itself is not run:
its requeue and its suspend are done with signals, with no scheduling delay. This is one run on a 32-core VM, sampled every 0.25 s.

| | until the tenant has its share | nodes whose memory is freed | useful work |
|---|---|---|---|
| kill and requeue | 0.25 s | 4 of 4, within 0.25 s | 0.80 |
| suspend in place | 0.25 s | none | 0.98 |
| Tidewater | 0.27 s | **none** | 0.92 |
