# Placement by rule

**The problem.** [One objective and one search](one-planner.md) never came to rest. In `spike` each thread moved 2.1 to 2.6
times, a quarter of the moves were cold, and a borrower of large threads was never packed. In fault campaigns the search left
light tenants alone on nodes, so [the ceilings could not be deleted](accounts-through-faults.md) while it stayed.
Its last commit is 7a560f1, in `crates/scheduler/src/planner/{objective,layout,search}.rs`.

**What was chosen.** Six rules run in a fixed order, each with a dead band: drain, make room, pack, spread, relieve and fill.
`scheduler::planner::placement` lists them. The accounts, the fit of the weights, the forecast and the orders are as they were.

- A tenant with a free thread for every node, which wants twice its share, is *spread* evenly and takes what others leave. Nothing
  that its neighbours do moves it, unless a long job takes nearly all of a node.
- A *borrower* is packed once rivals press it. It fills the first machines of its order and part of the last two. The owner's
  threads and short jobs go to those two, so weights have something to trade. Its checkpoints lie by the same layout.
- All other threads move only when a node has been out of balance for long enough to have lost what the move will cost.

## What failed

| tried | result | instead |
|---|---|---|
| A rule that gathers a small coupled job onto one node | It and the rule for balance undid each other's moves. | No such rule. Balance moves such a job whole. |
| Levels measured against the mean level | When an owner's jobs ended, the borrower looked overloaded, and 313 of its threads moved in 0.2 s. | Against the node's CPUs. |
| A home that grows whenever the fit falls short | The borrower crept from 7 machines to 12, with a lag of only 0.3 s. | Only once its lag passes half its bound. |
| Packing beside rivals that sleep for seconds | Errors of 14 to 18% on the model, from idle CPU. | A share that leaves its forecast undoes the packing for 20 s. |
| Closing a node to spread threads at one threshold | 12,000 moves of 3,000 threads in two minutes. | Between two thresholds a node keeps what it has. |
| Spreading by each node's measured CPUs | On pinned nodes moves lower that figure. Real runs moved each thread 2.6 to 3.9 times, and one stalled for a minute, with a `net_error` of 0.86. The model showed none of it. | By what nodes offer, unless one is 30% off for long. A half-size run then had 1.4. |
| Growing a home at once | As a spike ran down, 351 threads moved cold, a second before all were spread. | After 3 s. |
| Packing threads of any size | On the model `spike-hot` was packed in 32 s, with a floor of 28, but missed P4 by 32% on the way back. | Not if a machine's threads take over 6 s to return. |
| Sending a waiting thread to any node that can be cleared | It went back and forth 584 times while others left. | It stays if its own node can be. |
| Filling idle CPU only with free threads | A large coupled owner left 1.6 CPUs idle, and the borrower was 13% short. | Coupled threads go too, if they fit. |

## On the model

These are 60 random loads, seeds 70000 to 70059, which were also used to find the faults above. So they flatter the rules.

| planner | missed P4 | `fair_error`: median, 90th percentile | `moves_per_thread`, median |
|---|---|---|---|
| 7a560f1 | 31 | 0.10, 0.23 | 1.71 |
| the search, with no ceilings | 34 | 0.12, 0.36 | 1.64 |
| the rules | 34 | 0.13, 0.60 | 1.09 |

The worst loads have dozens of tenants on few CPUs, most with coupled jobs. There a light tenant takes what those cannot use,
and the rules balance by what threads are due and not by what they will take. Four of the search's expected failures now pass.

## On real processes

`spike-cores` ran on 32 quiet cores, with 7a560f1 and a draft of the rules in turn. The draft still spread by measured CPUs.

| | 7a560f1 | the draft |
|---|---|---|
| seeds | 3970936155, 4269531386, 2376487289 | 3542136710, 3587332128, 2713473406 |
| `working_s` | 5.8, 4.5, 9.7 | 3.3, 6.9, never |
| `net_handover_s` | 59.5, 53.4, never | 59.5, never, never |
| `net_lapses` | 0.11, 0.21, 0.67 | 0.20, 0.27, 0.25 |
| `regrow_s` | 16, never, 18 | 16, 17, never |
| `net_error` | 0.131, 0.136, 0.255 | 0.136, 0.146, 0.861 |
| `overhead` | 0.120, 0.110, 0.147 | 0.109, 0.115, 0.106 |
| `useful_work` | 0.64, 0.71, 0.57 | 0.81, 0.67, 0.62 |
| `moves_per_thread` | 3.46, 3.26, 2.99 | 2.72, 2.83, 3.93 |

The draft's third run stalled for a minute, and the cause was not found.

Two runs of `spike-cores-half` with the mended rules, on a busy host, had `moves_per_thread` 1.44 and 1.47, `net_error` 0.097 and 0.114,
and `working_s` 5.1 and 9.1. One of 7a560f1's scheduler had 2.47 and 0.106 for the first two.

Three full-size runs of 1410667 (seeds 73860378, 2446692161 and 3951499287), with no other build in turn, did not stall. They had `net_error` 0.112 to 0.115,
`net_handover_s` 54 to 60, `working_s` 5.7 to 7.5, `regrow_s` 7.8 to 12, `moves_per_thread` 1.72 to 1.76, `overhead` 0.10 to 0.11 and `useful_work` 0.65 to 0.88.

`spike` ran on 32 quiet cores, with 7a560f1 and the scheduler of 3cd806d in turn, and one judge. Every answer was right, and no run missed P4.

| | 7a560f1 | the rules |
|---|---|---|
| seeds | 206906393, 780917637, 1853212746 | 570614642, 846817942, 409607405 |
| `handover_s` | 12.7, 46.3, 31.5 | 55.9, 18.2, 56.4 |
| `net_handover_s` | 8.0, 9.4, 17.4 | 10.2, 4.6, 9.1 |
| `working_s` | 8.0, 9.4, 11.9 | 10.2, 4.6, 9.1 |
| `net_share_s` | 4.6, 5.8, 17.4 | 2.6, 4.0, 4.6 |
| `share_first_s` | 2.2, 1.8, 3.0 | 1.2, 0.8, 0.35 |
| `regrow_s` | 9.6, 11.1, 8.8 | 6.0, 3.9, 4.3 |
| `net_error` | 0.082, 0.087, 0.086 | 0.098, 0.073, 0.092 |
| `overhead` | 0.134, 0.132, 0.136 | 0.131, 0.129, 0.125 |
| `useful_work` | 0.76, 0.65, 0.69 | 0.77, 0.68, 0.72 |
| `moves_per_thread` | 2.04, 2.36, 2.24 | 2.06, 1.92, 1.92 |
| GiB moved | 8.3, 10, 10.2 | 13, 11.8, 11.9 |
| `pause_p99_ms` | 889, 1,609, 906 | 2,995, 255, 2,925 |

Only the regrowth and the owner's first share are clearly better. More bytes move, and two runs had longer pauses. With the rules, the
handover always ended when the borrower worked again, and not when the owner had its share.

Three `share` scenarios are worse with the rules and without the ceilings. `share-fifty` went from at most 0.062 to 0.15 and 0.19,
`share-solver` from 0.11 to 0.15, and `share-spawners` from 0.35 to 0.82. These are single runs on a busy host, against the figures published
with 7a560f1. In each, the worst error is a tenant that got too much. Which of the two changes is the cause was not traced then.
[Placement beside jobs that wait](gaps-of-coupled-jobs.md) has what was found later.

## Every packing move warm

A tenth of a handover's moves were still cold, since the checkpoints lay by a slightly different layout. They carried half its bytes and took its last
two seconds. A packing may now leave machines 30% uneven to avoid them. By itself that took the model's `net_handover_s` from 4.05 to 1.75.

These are full `spike` runs on 32 quiet cores, in turn. The later commit also has the page pipeline, longer turns and the rules for gaps.

| | 53c654d | cd74c09 |
|---|---|---|
| seeds | 2833416663, 4025943658, 3922702025 | 977215060, 2388721211, 59468775 |
| `packed_s` | 3.4, 5.0, 2.2 | 2.0, 2.1, 2.0 |
| `working_s` | 4.0, 5.7, 5.2 | 2.2, 7.0, 2.3 |
| `net_handover_s` | 4.0, 7.1, 5.2 | 2.9, 7.0, 4.0 |
| `share_first_s` | 2.9, 2.6, 1.9 | 1.9, 2.0, 2.1 |
| `regrow_s` | 8.0, 4.3, 6.2 | 4.1, 3.6, 3.8 |
| `net_error` | 0.065, 0.082, 0.068 | 0.085, 0.089, 0.093 |
| `moves_per_thread` | 1.74, 1.87, 1.93 | 1.08, 1.16, 1.09 |
| GiB moved | 10.7, 11.2, 11.3 | 2.5, 3.8, 3.0 |

`net_error` is worse in every run. In all six it is a tenant of short jobs that got too little during the spike. The cause was not traced.
