# The net figures, and nodes that own their cores

## The problem

The [judge](the-judge.md) had three faults.

- A job with `wants_cpus = 0` was entitled to nothing, though the bystanders use 2 to 4% of the cluster. The owner was held to a share that was not its own.
  Three runs of `spike` at `7a560f1` had a `handover_s` of 12 to 52 s, and no lapse after 3.1 s once that was corrected.
- It left out the time after a fault, which P4 does not.
- The nodes of `spike` do their own work on the host's spare cores, where it costs tenants nothing. Real nodes have no spare cores.

## What was decided

The old keys keep their meanings, and the [net ones](../scenarios/MEASURING.md#the-net-figures) are published beside them. The old and the new harness gave the same value
for every old key on two real traces, and the same text for 500 random seeds at each of three sizes. The options below were weighed by reasoning, and only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| What does a light job demand? | What it used in each 50 ms, less spinning. It is still entitled to no more than its tenant's share, and a burst past that is judged over 20 s of the share. | Taking its use off the capacity, which would let it take any amount unjudged. |
| Is a node's work for a tenant its service? | Not while the kernel counts it only as the node's. [Checkpoints are now timed apart](kernel-shares.md#the-judge). | The node's own estimate, by which the product would mark its own work. |
| Whose idle time is a pinned node's? | That of the nodes' cores alone. The controllers and the harness keep off those. | The whole host's, by which the nodes' own work would read as `idle`. |
| Which key fails a run? | `net_error` on pinned nodes, and the old keys elsewhere. | Both everywhere, which would change the check of existing scenarios. |
| How do random whole-core nodes fit a machine? | They become fewer, down to four, and then smaller. | Scaling all alike, which leaves nearly every node with two cores. |

## A wrong guess

The first arithmetic for `spike-heavy` gave the borrower 8 CPUs, so two nodes and a floor of 8 s. A half-size run showed otherwise. Ranks in lockstep demand a little less
than their cores, and the borrower is due the rest. So its share needs three nodes, it may keep four, and the floor is 3 to 4.5 s. The arithmetic was corrected, and the workload was not changed.

That arithmetic takes ranks to compute for 95% of a step. With the cluster to itself, the job of 5 ranks does (95 to 97%), but the job of 11 reaches only 79 to 90%.
At 80%, the gaps on two nodes with no borrower would alone be an `idle` of 0.033, so that target also needs faster steps.

## The released product, by these figures

`cargo xtask bench spike-heavy`, on 32 cores of an AMD EPYC that ran nothing else. `7a560f1` with this harness ran in turn with `80077fb`. Their schedulers are the same, so the difference between them is noise.
Every answer was right, and every run missed P4.

| | `7a560f1` | `80077fb` |
|---|---|---|
| seeds | 927457327, 2686642883, 3886658442 | 2222705483, 1495248159, 2044070217 |
| `handover_s` and `net_handover_s` | never, never, never | 53.85, never, never |
| `working_s` | never, never, never | 45.4, never, never |
| `floor_s` | 4.5, 4.5, 3.0 | 4.5, 4.5, 4.5 |
| `share_first_s` | 0.30, 0.25, 0.25 | 0.25, 0.30, 0.25 |
| `share_lapses` and `net_lapses` | 0.76, 0.63, 0.73 | 0.37, 0.84, 0.46 |
| `regrow_s` | 0.03, 13.3, 1.8 | 4.5, 2.6, 4.7 |
| `share_error` | 0.251, 0.239, 0.208 | 0.197, 0.227, 0.213 |
| `fair_error` and `net_error` | 0.153, 0.142, 0.140 | 0.119, 0.158, 0.124 |
| `idle` | 0.057, 0.067, 0.048 | 0.059, 0.062, 0.067 |
| `overhead` | 0.016, 0.016, 0.010 | 0.014, 0.014, 0.017 |
| `useful_work` | 0.840, 0.856, 0.834 | 0.785, 0.820, 0.816 |
| `moves_per_thread` | 0.53, 0.68, 0.35 | 0.80, 0.65, 0.75 |
| `steady_moves` | 6, 17, 6 | 15, 16, 18 |
| `pause_p99_ms` | 2,922, 1,227, 37 | 1,453, 15, 132 |

The old and the net keys agree here, as they should with no bystander and no fault. A borrower that never shrank has little to regrow, so `regrow_s` says little.

They differ on `spike-cores-half`. In one run of the same scheduler on a crowded host, `share_lapses` was 0.63 and `net_lapses` 0.27; `fair_error` was 0.131 and `net_error` 0.106.
`overhead` was 0.100, of which the nodes' processes took 0.071. One draw of `random-farms --whole-cores --fit 10,4` (seed 1211691517) on `7a560f1`, on that host, had a `net_error` of 0.269.
