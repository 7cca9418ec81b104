# Dips in the owner's share

**The problem.** `net_handover_s` ends with the last quarter of a second in which the owner had under 90% of its share. The borrower was packed after 2 s, but
the owner dipped for up to 7 s, and sometimes much later. A log of every governor's steps, beside each small job's events, showed where the CPU went.

## Causes

| cause | remedy |
|---|---|
| The owner's new jobs all checkpointed after 2 s, to change their kind of recovery. That was a third of the nodes' CPU from 2 to 12 s. | [They join by their births.](job-recovery.md#choosing-while-the-job-runs) |
| A node heard of new weights only at its next heartbeat, 250 ms late. A bystander's weight of 720 made any change among weights of about 1 look slight. | Contenders' weights are compared by themselves. |
| A spike's first jobs are split over nodes. One node had only parts of those, and used 0.7 of its 1.5 CPUs. | Whole jobs are placed as if the split ones were not there. |
| Of five short jobs, three displaced the owner and none the borrower. | They fall on each in proportion to its share. |
| A wait for a page counted as a wait for another thread, so a moved borrower looked coupled and lost its long turns. | Only sends and receives count. |
| The kernel left runners queued while 2 of 16 cores, or 5 of 32, stood idle. A worker with 280 threads got 1.0 of its 1.7 CPUs for 0.7 s. The credit for that decayed in 0.3 s. | Such credit is handed out within 0.25 s, up to a quarter over the node's CPUs. |
| Background loading took those idle cores for spare ones, and ran at full speed. | It does so only if a quarter of the cores are idle. |

Handing out all credit that fast broke 19 of the model's tests: on a machine that cannot deliver it, it never runs out, and the kernel divides the CPU equally. So it is offered once.

## Figures

These are single runs of `spike-half` on a crowded host, so they show no one change's gain. [The results](../docs/RESULTS.md#the-spike) have the full size.

| | `net_share_s` | `working_s` | error of the owner | of the borrower | of the worst short jobs |
|---|---|---|---|---|---|
| 3c84cc3 | 15.8, 5.0 | 3.5, 2.1 | 0.042 | 0.052 | 0.060 |
| with the first three remedies and the fifth | 52.2 | 5.8 | 0.053 | 0.046 | 0.073 |
| with all, and huge pages | 2.8 | 3.1 | 0.028 | 0.031 | 0.098 |

The full `spike` ran three times for each commit, in turn, on an idle VM. The second also has huge pages and cheaper wakings, so this is the gain of all together.

| | 3c84cc3 | e36b265e |
|---|---|---|
| `share_first_s` | 1.8, 2.0, 2.0 | 0.25, 0.25, 0.25 |
| `net_handover_s` | 2.5, 3.9, 6.0 | 3.6, 3.3, 4.9 |
| `working_s` | 2.5, 3.6, 2.5 | 3.6, 3.3, 3.8 |
| `net_error` | 0.091, 0.085, 0.066 | 0.066, 0.058, 0.065 |
| `pause_p99_ms` | 929, 1,356, 1,131 | 279, 184, 209 |

So the handover as a whole is no shorter. The owner has its share sooner, and the borrower is back at work later.

One full `spike` without the last two remedies ran on a VM whose host took 3 to 7 of its 32 cores. It missed P4 at 0.19. The borrower fell behind, took more machines, and was never packed.

## Short jobs

A job of one second waits for six commits of the catalog: admission, quota, its holders, its output, its exit and its success. Each is two syncs of the embedded store, and its log and its
output take three more. That is 50 to 80 ms beside checkpoints on one disk, and 165 ms on that VM. Such a tenant cannot make the time up, so it is the worst in `net_error`.
Starts no longer read the job's files back, which took 10 ms. Recording the holders early, and the exit with the success, would save two commits. Neither was tried.

## Whole machines

Pacing left 4 to 5% of a node's own cores idle. A tenant that is nearly alone there now goes unpaced: in `spike-cores-half` the owner's nodes used 1.88 to 1.92 of their two cores, and `idle` was 0.016.

One full `spike-cores` with every remedy had a `net_error` of 0.094, `working_s` 4.5 and `net_lapses` 0.047. An earlier run without them had 0.105, 6.8 and 0.28. Some of the first gain is
accounting: such nodes now charge all timed checkpoint work to its tenant. But `regrow_s` rose from 3.0 to 21.9, since most threads went back cold, with 6.7 GiB. The cause
was [traced later](tracing-a-handover.md). One run of 3c84cc3 had 12.4.

## What did not help random loads

On the model, 63 of 120 loads missed P4 (`--fit 24,16`, seeds 7000 to 7119).

| trial | misses |
|---|---|
| cubing the urgency of coupled jobs, or of tenants within their shares | 63, 62 |
| treating nappers as bursty | 62 |
| counting short jobs as firm load | 61 |
| letting coupled jobs be paused for longer | 62 |
| packing no tenant that has a wide coupled job | 63 |
| packing only beside rivals that are due a third of the cluster | 58 |
| packing nobody beside tenants whose demand comes and goes | 53 |
| never packing | 53 |

None was kept, since none was tried on real processes. A tenant that wants under one and a half times its share is no longer packed, which took the misses from 64 to 62 by itself.
The gross misses are mostly a light, hungry tenant that takes up the gaps of coupled jobs.
