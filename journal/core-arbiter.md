# The core arbiter

**The problem.** Pacing sets CPU aside by estimates of demand. Beside ranks in lockstep it leaves 5 to 15% of the cores idle, and the ranks still miss their share,
since the kernel puts a rank that wakes behind a borrower's runner. [Cgroup weights](kernel-shares.md) mend that on small loads, need a delegated cgroup, and lost on random loads.

Under the arbiter, each core has one holder while tenants contend. [ARCHITECTURE.md](../docs/ARCHITECTURE.md) has the design. This entry is about its first form, which was behind `--arbiter`, with runners at `nice` 19.
[A later one](arbiter-by-default.md) says how it became the default.

Unless they say otherwise, figures are single runs, as root, on a quiet VM of 32 AMD cores.

## Choosing the mechanism

A model of two nodes of four cores, in C and outside the product, ranked tenants alike and enforced that in three ways. Each cell is the worst tenant's error, and then the part of the cores that was neither idle nor work.

| beside a borrower | one holder for each core | `cpu.idle` on the cgroups that are ahead | a twin of each runner under `SCHED_IDLE` |
|---|---|---|---|
| 8 ranks, steps of 3 ms | 1.4%, 5.2% | 0.3%, 4.7% | 0.5%, 4.5% |
| steps of 0.3 ms | 11%, 21% | 1.2%, 18% | 49%, 14% |
| two such tenants, 3 ms | 1.6%, 5.7% | 0.6%, 4.8% (21% on a busy host) | 30%, 7.9% |
| 4 ranks and two streams of short jobs | 6.0%, 4.2% | 23%, 3.3% | 27%, 5.1% |
| a bystander's round trip, p99 | 0.3 to 0.4 ms | 1.0 to 4.1 ms | 1.2 to 4.6 ms |

I expected the twins to win, since the kernel would do every handover and no privilege is needed. Two classes cannot order three tenants, and runners of one class still land on one core.
Ranked `cpu.idle` has the same flaw, and needs a cgroup. Neither was built into the product.

Runners must have `nice` 19. In the model, on a busy host, the error at 3 ms was 7% with it and 34 to 58% at `nice` 0, where one wake-up in a hundred took 5 ms.

## In the product

`net_error`, `idle` and `overhead` on two pinned nodes of three cores. All but the first and the last are the scenarios `cores-*`.

| beside a borrower | paced | `--cgroups` | `--arbiter` |
|---|---|---|---|
| 4 ranks, steps of 3 ms | 0.082, 0.045, 0.012 | 0.043, 0.024, 0.015 | 0.030, 0.008, 0.035 |
| 6 ranks | 0.131, 0.070, 0.014 | 0.044, 0.022, 0.016 | 0.021, 0.005, 0.039 |
| steps of 0.3 ms | 0.147, 0.090, 0.036 | 0.033, 0.042, 0.053 | **0.178**, 0.020, 0.126 |
| two tenants in lockstep | 0.073, 0.095, 0.012 | 0.027, 0.024, 0.018 | 0.044, 0.007, 0.037 |
| ranks beside checkpoints | 0.194, 0.151, 0.109 | 0.063, 0.069, 0.125 | 0.040, 0.017, 0.152 |
| spawners | 0.058, 0.033, 0.007 | 0.034, 0.010, 0.008 | 0.030, 0.007, 0.013 |
| short jobs | 0.035, 0.014, 0.012 | 0.036, 0.007, 0.012 | 0.028, 0.008, 0.015 |
| 6 uneven ranks | 0.059, 0.057, 0.014 | 0.014, 0.013, 0.014 | 0.045, 0.013, 0.044 |

Those ran before rings were priced at 40 µs. These ran after, and give `net_error` and `idle`.

| load | paced | `--arbiter` |
|---|---|---|
| `random --whole-cores --fit 9,8`, seed 751252113 | 0.092, 0.027 | 0.095, 0.006 |
| seed 3046908325 | 0.049, 0.014 | 0.028, 0.003 |
| seed 3166405778 | 0.302, 0.028 | 0.213, 0.002 |
| `random-wide`, seed 1 | not run | 0.292, 0.007, mostly waits to start |
| `light-tenant-takes-the-rest` on pinned nodes, by `contended_error` | 0.543, 0.024 | 0.043, 0.001 |
| `spike-heavy` under the objective planner, by `contended_error` | 0.149 | 0.175 |

In `starved/checkpoints-eat-arbitrated-shares.py` the tenants got 0.98 and 0.97 of their CPUs, where pacing gives the first 0.88 to 0.93.

## The spike

One run of `spike-cores`, seed 7. Pacing's figures are from earlier commits and another host.

| | paced | `--arbiter` | target |
|---|---|---|---|
| `idle` | 0.014 | 0.003 | 0.005 |
| `overhead` | 0.064 | **0.072** | 0.03 |
| `net_handover_s` | 53 to 57 | **44.5** | 2.5 |

It had a `net_error` of 0.095, `working_s` 2.16, `useful_work` 0.80 and a bystander's p99 of 3.0 ms.

No way of dividing cores can meet the target for `overhead`. In the spike, of 24 CPUs, the arbiter's threads took 0.12. The nodes' main threads took 0.4, checkpoints with their disk and transport
threads 0.45, the workers' control threads 0.3, and Tokio's blocking threads 0.45. Those run the loader of pages, appends to logs and scrubs, and rose from 0.15 with the moves.

The owner fell short in 2.9% of the windows. That is about as many as lie in the first 2 s, while moves took up to 4.9 CPUs. The late lapse that sets `net_handover_s` came at 44 s, with 3.9 CPUs of the nodes' own work.
By arithmetic that is when the 24 shots that began together end and are submitted again. That was not traced.

## What it costs, and why

A step of a rank costs its core two rings. Each took about 39 µs of the node's time on an Intel VM, mostly in context switches and interrupts between cores, and the decision itself about 4 µs with 128 cores and 50 tenants.
Mail is also heard by the control thread, where a waiting runner would have heard it as its tenant's own time. Those two make the 2 to 3 points of `overhead` beside steps of 3 ms.

So nobody needs grants while the cores are enough, nor does a tenant that hardly runs. That kept the cost in the spike to half a point.

## What went wrong on the way

- **Credit that is saved for long can stall the owner.** The first prototype let any tenant save 0.25 s of its share, and gave the first in rank every core. That is the likely cause of its lapses in a small spike, which was not run again.
  Now only coupled tenants save that much, others 0.06 s, and each core held counts against the next.
- **Credits drifted to their bound,** when a very light tenant's debts were forgiven, and then said nothing. Tenants due 3 and 1 CPUs got 2.5 and 1.2 in the unit test. One that has waited for a core now loses what it cannot save.
- **A blocked runner looked awake.** Each tick of its timer wakes it, and at `nice` 19 it then queues, so `/proc` often showed it runnable. It got its core back, and an honest tenant had 1.35 of 2 CPUs. Use of CPU now decides.
- **Pipes as bells** cannot say who rang, so a flood could be charged to nobody. Datagram sockets carry the sender's pid.
- **Charging a flood on the node was not enough.** The planner saw the tenant short, and raised its weight until an honest one had 1.07 of its 1.5 CPUs. The charge now counts as service, and it has 1.45.

## Why it was not yet the default

- Steps of 0.3 ms are served worse than by pacing. A tenant that is first in rank and cannot use its share could keep its pinned runners at `nice` 0 and ring for nothing, which is about what cgroups do. That takes the right to raise a priority again.
- The figures are single runs, `spike-heavy` did not gain, and no fault campaign has run with it.
- With each node on one core and the arbiter on, 41 of the 42 hostile tests passed. `a_worker_cannot_hide_its_memory_by_ending_its_first_kernel_thread` had not ended when the run was
  stopped after 190 s. Alone it takes 3 to 4 s, and passed four times of four with the arbiter and without. The cause is not known.
- A stranger in the node's cgroup goes ahead of runners at `nice` 19. Without an `RLIMIT_NICE` of 20, all of a node's runners have that for good.
- 128 cores were only simulated. All cores share one lock, which steps of 0.3 ms on so many would saturate.

Pacing and `--cgroups` therefore stayed. With the arbiter as the default, the cgroups' weighting and pinning, lending and unpacing could go. The plain pacer is still needed for fractional nodes, quotas, and room that is kept for a tenant.
