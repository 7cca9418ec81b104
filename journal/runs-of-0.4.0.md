# The runs of 0.4.0

**The question.** Does [the objective](one-objective.md) hand over on loads that it was not tuned on, and how does the release stand beside 0.3.0?

Each run is `tidewater-harness bench SCENARIO --seed SEED`, on a fresh VM of 32 AMD cores that ran nothing else. Its host had other tenants, so *withheld* gives the CPU seconds that the VM waited for it.
These are all the runs, every seed was new, and none was drawn again. No answer was wrong, and no lease was lost. Times are in seconds.

## The spike, beside 0.3.0

The two releases ran in turn, 0.3.0 first, each under its own harness. 0.4.0 had all its changes to the planner and the nodes. Only it had the long native runs before and after.

| seed | release | withheld | `net_handover_s` | `net_share_s` | `packed_s` and `working_s` | `handover_s` | `regrow_s` | threads sent whole in growing back |
|---|---|---|---|---|---|---|---|---|
| 742001 | 0.3.0 | 85 | 44.6 | 44.6 | 1.98 | 59.4 | 2.25 | 11 |
| | 0.4.0 | 46 | 16.0 | 16.0 | 1.58 | 33.5 | 1.72 | 2 |
| 742002 | 0.3.0 | 20 | 1.87 | 1.50 | 1.87 | 1.87 | 1.88 | 0 |
| | 0.4.0 | 2 | 33.7 | 1.60 | 33.7 | 33.7 | 2.02 | 2 |
| 742003 | 0.3.0 | 3 | 49.4 | 49.4 | 1.77 | 49.5 | 2.03 | 3 |
| | 0.4.0 | 4 | 2.17 | 1.40 | 2.17 | 2.17 | 1.84 | 2 |

| seed | release | `net_error` | `fair_error` | `overhead` | `useful_work`, and paired | moves | GB moved | `pause_p99_ms` | for each CPU second in the spike: the aligner's reads, the solver's million cells |
|---|---|---|---|---|---|---|---|---|---|
| 742001 | 0.3.0 | 0.100 | 0.100 | 0.095 | 0.819 | 2,285 | 2.7 | 218 | 12,490, 296 |
| | 0.4.0 | 0.045 | 0.058 | 0.079 | 0.891, 0.846 | 2,228 | 1.5 | 75 | 14,250, 357 |
| 742002 | 0.3.0 | 0.056 | 0.056 | 0.085 | 0.774 | 2,239 | 2.4 | 153 | 13,720, 340 |
| | 0.4.0 | 0.059 | 0.059 | 0.077 | 0.839, 0.803 | 2,309 | 1.7 | 113 | 15,120, 376 |
| 742003 | 0.3.0 | 0.066 | 0.066 | 0.082 | 0.790 | 2,327 | 3.3 | 200 | 14,370, 358 |
| | 0.4.0 | 0.056 | 0.058 | 0.078 | 0.754, 0.781 | 2,240 | 1.7 | 113 | 14,450, 366 |

In all runs but the first the solver beat its native sample, so `useful_work` is an upper bound. The first run just broke P4.

- **The handover misses its 2 s in all three runs,** and in two of 0.3.0's. So the late lapses are not gone, as [the three runs before](against-0.3.0.md) had suggested.
- **With seed 742002 the borrower counted as packed only after 34 s, on a quiet host.** All 1,070 threads that were ordered away had landed by 1.75 s. What undid the packing, or held it up, was not traced. No run of 0.3.0 here did that.
- **Growing back is now as fast as in 0.3.0.** Pauses are shorter in every pair, fewer bytes move, and `overhead` is a little lower.
- **The loss of work did not come back.** In the one pair whose hosts were equally quiet, 0.4.0 did 1 to 2% more for each CPU second, and yet its `useful_work` was 0.036 lower. The aligner's native sample ranged from 16,800 to 24,100 reads a second over the six runs.
  The other two pairs favour 0.4.0, but the host withheld more from 0.3.0. No gain is claimed.

## Whole cores

These and the next two ran on the release's final code.

| load | seed | withheld | `contended_error` | `fair_error` | `working_s` (floor) | `net_handover_s` | `net_lapses` | `regrow_s` | `overhead` | `idle` | `useful_work` at most, and paired | moves for each thread | `pause_p99_ms` |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `spike-cores` | 742004 | 11 | 0.091 | 0.128 | 2.12 (14.0) | 54.9 | 0.033 | 2.27 | 0.075 | 0.004 | 0.828, 0.796 | 1.11 | 80 |
| `spike-heavy` | 742006 | 1 | 0.097 | 0.097 | 4.10 (4.0) | 53.0 | 0.075 | 5.25 | 0.010 | 0.022 | 0.919 | 0.23 | 13 |

In the last three lapses of each, the owner had 86 to 90% of its share. The worst-served in `spike-cores` was a small tenant, by its starts. In `spike-heavy` it was the borrower, with 31 CPU seconds of `cpu_free_elsewhere`.

## A thousand nodes

| load | seed | withheld | `contended_error` | `packed_s` | `net_handover_s` | `regrow_s` | moves for each thread | `steady_moves` | late renewals | longest decision, ms | `running_s` | `pause_p99_ms` | `overhead` |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `spike-1000` | 742005 | 36 | 0.043 | 8.64 | 8.82 | 9.07 | 0.39 | 20 | 5 | 301 | 60 | 4,441 | 0.85 |
| `spike-1000-faults` | 742007 | 4 | 0.064 | never | never | 9.05 | 0.63 | 3,114 | 103 | 250 | 51 | 4,673 | 1.16 |

`overhead` is over the 12 CPUs that the nodes offer. In the second run lost threads were back after 6.5 to 9.7 s. It failed for its missing `handover_s`, and the verdict on its witnesses' history was not kept, so it does not show P1 to P3 beyond its 49 right answers.
[Earlier runs](tiny-threads.md) handed over in 6.8 and 9.2 s, and had 448 late renewals with faults.

## Loads that were new to this planner

These came before the last changes to the planner, which concern growing back.

| load | seed | withheld | `contended_error` | `fair_error` | `share_first_s` | `working_s` (floor) | `net_handover_s` | `handover_s` | `regrow_s` |
|---|---|---|---|---|---|---|---|---|---|
| `spike-stock` | 740101 | 1 | 0.077 | 0.120 | 0.25 | 5.17 (2.2) | 5.17 | 56.0 | 4.16 |
| `spike-shuffle` | 740102 | 2 | 0.472 | 0.488 | 0.25 | never (10.6) | never | never | 9.98 |
| `spike-crash` | 740103 | 5 | 0.070 | 0.073 | 4.85 | 4.82 (12.5) | 15.6 | 22.3 | 3.07 |
| `spike-full` | 740104 | 4 | 0.420 | 0.420 | 4.90 | 8.92 (6.3) | 59.4 | never | 7.26 |
| `spike-hot` | 740107 | 25 | 0.059 | 0.086 | 0.25 | never (13.4) | never | never | never |

`net_error` equalled `contended_error` each time.

| load | moves for each thread | `overhead` | `idle` | `useful_work`, and paired | `pause_p99_ms` | the worst-served tenant's lost CPU seconds in its worst minute |
|---|---|---|---|---|---|---|
| `spike-stock` | 0.78 | 0.052 | 0.007 | | 580 | A small one: `start` 0.9, `behind_other_tenant` 0.5 |
| `spike-shuffle` | 1.57 | 0.114 | 0.164 | 0.560 | 878 | The borrower: `checkpoint` 214, `peer` 87, `cpu_free_elsewhere` 39 |
| `spike-crash` | 1.01 | 0.096 | 0.007 | 0.710, 0.728 | 124 | A small one: `start` 0.9 |
| `spike-full` | 0.58 | 0.105 | 0.005 | at most 0.704, 0.726 | 127 | A small one: `memory` 7.9, `start` 0.9 |
| `spike-hot` | 0.31 | 0.088 | 0.030 | 0.765 | 23,806 | The owner: `peer` 13, `move` 3.9 |

- **`spike-shuffle`.** The borrower's worst minute is the cycle's first, and it spent that waiting for checkpoints. Why was not traced. It left 7 of its 16 machines, where 10 were due, and was still on 9 at the end, which the judge counts as enough for its share.
- **`spike-full`.** At most 276 threads were on disk, and all were back 25 s after the spike, against a target of 15. The small tenants' [wait for memory](heavy-handovers.md#what-is-left) is far worse than at half the size: the three worst were 28 to 42% short.
- **`spike-crash`.** The lost threads were back after 3.8 s. The bystander's round trips took 3.1 s at the 99th percentile, which is about the dead node's lease.
- **`spike-hot`** stayed on all 7 machines, [as it is meant to](heavy-handovers.md#spike-hot-stays-unpacked). Yet the run moved 22 GB, 40 of its 122 moves came while the load was steady, and the thread of 2 GB paused for 24 s.
- **`peers-slurm`,** seed 740105: Tidewater freed none of the four nodes, with a useful work of 0.958. Requeueing had 0.822, and suspending 0.986.

## Random loads

These too came before the last changes. Seeds to 741010 had `--fit 6,8` on 8 cores, and the others `--whole-cores --fit 9,8` on 10. The loads of one round ran side by side, on cores of their own and one disk.
**Five of the 20 kept P4.** In the first three rounds the host withheld 14 to 29% of the VM's CPU, and all 11 missed. The judge takes a node to have its CPUs, so those misses cannot all be laid on the planner, and they still count.

| round, withheld | seed | nodes | crashes | `contended_error` | `overhead` | `idle` | moves for each thread | the chief causes of the worst shortfall, in CPU seconds |
|---|---|---|---|---|---|---|---|---|
| 1: 1,418 | 741001 | 5 | | **0.678** | 0.063 | 0.155 | 0.02 | `start` 24, `behind_other_tenant` 10 |
| | 741002 | 12 | | **0.630** | 0.116 | 0.091 | 0.70 | `start` 45, `behind_own_threads` 15 |
| | 741003 | 9 | | **0.664** | 0.257 | 0.180 | 3.14 | `start` 39, `exit` 5 |
| | 741004 | 5 | 1 | **0.238** | 0.027 | 0.165 | 0.95 | `cpu_free_here` 59, `move` 4 |
| 2: 712 | 741011 | 4 | | **0.442** | 0.070 | 0.027 | 0.72 | `peer` 27, `behind_other_tenant` 23, `move` 7 |
| | 741012 | 4 | 1 | **0.176** | 0.057 | 0.019 | 1.24 | `behind_other_tenant` 4.5 |
| | 741013 | 4 | 3 | **0.342** | 0.044 | 0.079 | 2.29 | `behind_other_tenant` 15, `log` 14, `cpu_free_here` 12 |
| 3: 698 | 741005 | 5 | | **1.27**, an excess | 0.314 | 0.092 | 1.24 | `log` 23, for a tenant that was 84% short |
| | 741006 | 7 | 1 | **0.435** | 0.031 | 0.053 | 1.78 | `behind_other_tenant` 26, `cpu_free_here` 12 |
| | 741007 | 4 | 1 | **0.668** | 0.026 | 0.008 | 1.05 | `behind_other_tenant` 15, `sleep` 3 |
| | 741008 | 5 | | **0.308**, an excess | 0.063 | 0.041 | 1.87 | `behind_other_tenant` 11, for a tenant that was 22% short |
| 4: 89 | 741014 | 4 | 1 | **0.125** | 0.065 | 0.006 | 2.85 | `start` 2.0, `peer` 0.6 |
| | 741015 | 4 | | 0.076 | 0.055 | 0.003 | 0.15 | |
| | 741016 | 4 | 1 | 0.031 | 0.029 | 0.009 | 0.47 | |
| 5: 51 | 741017 | 4 | | 0.057 | 0.036 | 0.003 | 0.27 | |
| | 741018 | 4 | | **0.114** | 0.038 | 0.005 | 0.86 | `spawn` 16, `start` 2.4 |
| | 741019 | 4 | 1 | **0.218** | 0.009 | 0.011 | 1.31 | `recovery` 11, `peer` 7 |
| 6: 97 | 741020 | 4 | | 0.040 | 0.016 | 0.001 | 1.14 | |
| | 741009 | 10 | | 0.003 | 0.012 | 0.002 | 0.52 | |
| | 741010 | 5 | | **0.278** | 0.070 | 0.031 | 0.01 | `move` 3.3, `behind_other_tenant` 2.0 |

`net_error` was the same, but for 1.30 with seed 741005. The harness gave a failing status to all but 741009, so also to four loads that kept P4. Their messages were not kept.

## A pair on a noisy host

`spike` with seed 740106, before the last changes. Each release had its own harness.

| release | withheld | `net_error` | `packed_s` | `net_handover_s` | `regrow_s` | `overhead` | `idle` | `useful_work` | `pause_p99_ms` |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 837 | 0.223 | 3.26 | never | 6.10 | 0.105 | 0.108 | at most 0.757 | 2,225 |
| 0.3.0 | 216 | 0.054 | 1.83 | 1.88 | 1.77 | 0.083 | 0.008 | at most 0.784 | 194 |

The times cannot be compared, but the traces showed [why growing back was slower](against-0.3.0.md#why-it-grew-back-slowly).
