# Earlier figures of the present planner

These runs came before [the planner was steadied](steady-planning.md). [The results](past-results.md#the-new-scheduler) have the later ones.
*The earlier build* has the scheduler of `5ce090a`, and lacks the five commits between `0380583` and `aeead9e`.

## A shortened spike, against `c28b9be`

Alternating runs in an idle sandbox of 32 AMD cores, with seeds 7101 to 7103. Each build was judged by its own harness. **The workload is not `spike`,** though its nodes and jobs are:
the spike lasts from 70 to 95 s, the bystanders start at 42 s, the run ends at 115 s, and `margin_s` is 20. A shorter spike gives its first seconds more weight in a minute's error, and
less time in which to regrow, so do not set these beside the full runs below.

| | `c28b9be` | the earlier build |
|---|---|---|
| **`handover_s`** | 5.3, 4.9, 4.5 | **24.7, 11.8, 22.9** |
| `packed_s` | 5.3, 4.9, 4.5 | 5.2, 6.3, 4.0 |
| `working_s` | not yet defined | 5.2, 6.3, 4.0 |
| `share_s` | 4.5, 4.5, 4.3 | 24.7, 11.8, 22.9 |
| share first reached | 0.25, 0.30, 0.30 | 0.50, 0.30, 1.40 |
| windows short of the share, % | 16, 14, 13 | 13, 5, 28 |
| `resident_s` | not yet defined | 24.7, 24.6, never |
| `regrow_s` | 9.1, 7.1, never | 16.9, 12.1, never |
| `share_error` | **0.119, 0.110, 0.114** | 0.082, **0.231, 0.111** |
| `fair_error` | not yet defined | **0.121, 0.230, 0.164** |
| `idle` | not yet defined | 0.034, 0.138, 0.050 |
| `useful_work` | at most 0.72; 0.74, 0.72 | 0.70, at most 0.64, 0.69 |
| threads moved | 2,280, 2,408, 2,334 | 3,236, 3,196, 3,278 |
| GB sent for moves in the handover | 2.7, 2.5, 2.5 | 2.5, 2.6, 1.9 |
| pauses of up to 8 MiB, p99 ms | 78, 80, 85 | 1,654, 1,828, 2,710 |
| bystander p99, ms | 47, 33, 30 | 4.8, 4.7, 5.8 |
| wrong answers | 0 | 0 |

The longer handover is all in `share_s`: the owner has its share within 1.4 s, but still falls short of it late in the spike. The floor was 12.6 to 12.8 s.
The pauses now include waits for pages that [load lazily](lazy-loading.md), which `196be97` later cut to about 1 s. With lazy loading the first planner had the
borrower packed in 2 s, so the new one gives that gain back. `aeead9e` prefers warm destinations, and has not been run here.

## On VMs of 8 cores

Each run had an AMD VM to itself: there were 8 for the earlier build, and 16 for `aeead9e`. All 2,907 answers that were checked were right.

| `bench random`, seeds 7001 to 7020 | the earlier build | `aeead9e` |
|---|---|---|
| seeds that miss P4 | 13 | 14 |
| `fair_error`, median and worst | 0.19, 0.47 | 0.21, 0.47 |
| `idle`, median and worst | 0.009, 0.069 | 0.008, 0.081 |
| seeds with `idle` above 0.05 | 5 | 3 |
| `moves_per_thread`, median and worst | 1.9, 6.0 | 1.9, 5.7 |

Seeds 7003, 7008, 7010, 7011, 7015 and 7020 keep P4 with both builds, and 7009 with the earlier one. All four seeds in which a node crashes miss it.

| scenario | figure | the earlier build | `aeead9e` | the first planner |
|---|---|---|---|---|
| `share-fifty` | `share_error` | 0.074, 0.086 | 0.091, 0.089 | 0.026 to 0.029 |
| `share-mixed` | `share_error` | 0.022, 0.045 | 0.042, 0.040 | 0.018 to 0.019 |
| `share-threads` | `share_error` | 0.002, 0.004 | 0.002 | 0.004 to 0.007 |
| `share-lone`, on two cores | `share_error` | 0.048, 0.060 | 0.055 | 0.063 to 0.071 |
| `share-sleepers` | `share_error` | **0.170, 0.294** | **0.186, 0.112** | 0.032 to 0.036 |
| `share-solver` | the solver's CPUs, of 6 | 4.56, 4.43, 4.23 | 5.04, 4.79 | 2.8, in a shortened run |
| | `fair_error` | **0.27, 0.27, 0.35** | **0.16, 0.21** | |
| `share-spawners` | `idle` | 0.30, 0.29, 0.31 | 0.46, 0.44 | 0.52 |
| | `fair_error` | **0.35, 0.33, 0.39** | **0.70, 0.52** | |
| the demo, ten runs | `handover_s` | 1.75, 2.55, 5.21; never in seven | 15.4, 15.5; never in eight | |
| | `share_s` | 0.3 to 3.4 | 0.25 to 1.15 | |

In the first five, `fair_error` is within 0.01 of `share_error`. The first planner's figures are from [earlier](past-results.md#fair-share-without-a-spike) [runs](the-judge.md#what-the-first-planner-does), and not
from alternating ones. `share-solver` asks for 10 cores, so here its nodes had none to spare. Where the demo has no handover, its borrower did not become and stay packed.

After [gaps were lent](lending-gaps.md) and [the node's work was charged](charging.md), on VMs of 8 cores. These are all the runs, and they did not alternate with those before.

| scenario | figure | `5a8c8f8` | `fce2ef1` |
|---|---|---|---|
| `share-spawners` | `idle` | **0.32, 0.34** | 0.038, 0.016, 0.011 |
| | `fair_error` | **0.45, 0.54** | **0.82, 0.59, 0.71** |
| `share-solver` | the solver's CPUs, of 6 | **4.54** | **4.76, 4.84, 4.75** |
| `flood` | the spinner's CPUs, of 3 | **2.20** | **2.60, 2.62, 2.63** |
| `random`, seeds 7001 to 7003 | `fair_error` | **0.43** for 7001 | **0.41, 0.29**, 0.02 |

## On the model

**These are not measurements:** no program ran. Seeds 500000 to 500999 had never been used. The first planner's are seeds 0 to 299, on a model that did not yet replay lost ranks.

| `random`: median and 90th percentile | the first planner | the earlier build | `aeead9e` |
|---|---|---|---|
| seeds that miss P4 | 260 of 300 | 604 of 1,000 | 592 of 1,000 |
| `fair_error` | 0.346, 0.825 | 0.132, 0.315 | 0.128, 0.322 |
| `idle` | 0.027, 0.115 | 0.018, 0.063 | 0.018, 0.060 |
| `short_job_delay_p99_s` | 0.36, 1.55 | 0.10, 0.64 | 0.11, 0.61 |
| `moves_per_thread` | 0.85, 2.8 | 1.54, 3.8 | 1.62, 3.8 |
| GB moved | 3.7, 17.9 | 4.5, 34.7 | 4.1, 31.3 |

The worst `fair_error` at `aeead9e` is 2.27. Below is the worst of seeds 11 to 15 at that commit, with `--model scenarios/hardware/one-machine.toml`.

| | `fair_error` | `share_error` | `idle` | `packed_s` | `handover_s` | `regrow_s` | `moves_per_thread` |
|---|---|---|---|---|---|---|---|
| `spike` | 0.029 | 0.029 | 0.008 | 4.1 | 4.1 | 18.9 | 1.2 |
| `spike-cold` | 0.034 | 0.034 | 0.008 | 15.5 | 38.4 | 14.2 | 1.1 |
| `spike-hot` | 0.034 | 0.034 | 0.019 | never | never | never | 0.14 |
| `spike-solver` | **0.178** | 0.315 | 0.075 | never | never | never | 1.9 |
| `spike-shuffle` | **0.123** | 0.277 | 0.053 | 54.3 | never | never | 2.1 |
| `spike-flap` | **0.225** | 0.275 | 0.046 | | | | 5.8 |
| `spike-1000`, seed 11 alone | 0.021 | 0.021 | 0.001 | never | never | never | 0.89 |

The earlier build was much the same, but had 0.169 in `spike-hot`, and a `handover_s` of at most 13.1 in `spike-cold`. For `spike` its model gave a handover of at most 3.9 s and an error of
at most 0.029, which the shortened real runs did not bear out. So a target that is met on the model alone is not yet met.

## The time to plan

`cargo bench -p tidewater-scheduler` at `aeead9e`, with 50 tenants, on eight reserved cores of a machine whose load average was over 100. A run of the earlier build, at a load of 20, gave like figures.

| nodes | a quiet plan, ms | the slowest plan in a spike, ms |
|---|---|---|
| 10 | 2.6 to 4.3 | 14 to 18 |
| 100 | 12 to 21 | 16 to 27 |

The benchmark panicked at 1,000 nodes, because it did not expect the planner to put off a large job while others are arriving. That has been mended. In the shortened spike, on 16 nodes, the mean plan took 1.6 ms, against 0.5 at `c28b9be`.
