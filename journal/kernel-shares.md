# Shares that the kernel keeps

**The problem.** On a node that owns its cores, workers that pace themselves leave about 5% of the CPU idle, threads in lockstep lose
their cores to those that only compute, and the node's work on one tenant's checkpoints comes out of everybody's share.

It was behind `--cgroups` in 0.3.0, and off by default, because it had [not beaten pacing](#why-it-is-not-the-default) on loads that it was not built with.
[The arbiter](arbiter-by-default.md) has since replaced it.

## What was built

- A node that offers all its cores, and may make cgroups, gives each tenant one. Its own threads have four times the greatest tenant's weight.
- The kernel weighs only what shares a core, and on a full node it wakes a job's threads behind one another. So busy workers are pinned there, side by side.
- Each tenant has a lag on the node, from -0.2 to 0.35 s of its share, and each 0.1 s multiplies its weight by e.
- A thread of the node enters the tenant's cgroup to write or store a checkpoint. Its CPU clock is charged to the tenant, on paced nodes too, in place of list prices.
- A tenant that the node waits for has at least a fifth of its busy rivals' weight, and is paced if that is more than its share. So its control thread
  answers, and no runner loses its core with a departing thread in it. Taking the control thread out of the cgroup would leave the runners starved, and let a worker run unweighed.
- The governor is the same in both ways. It still works out rates, for demand, for spinning, and for the times when a weight will not do.

## Figures

Two pinned nodes of two cores, for 14 s. An owner of weight 3 runs beside 32 threads of weight 1 that only compute. These are single runs, on quiet cores of a busy VM.

| the owner | `net_error`, paced | by the kernel | `idle`, paced | by the kernel |
|---|---|---|---|---|
| only computes | 0.045 | 0.006 | 0.050 | 0.005 |
| four ranks in lockstep, with steps of 3 ms | 0.146 | 0.017 | 0.046 | 0.010 |
| six uneven ranks | 0.049 | 0.038 | 0.045 | 0.016 |
| spawns children of 5 ms | 0.342 | 0.110 | 0.067 | 0.005 |
| has weight 1, beside heavy checkpoints | 0.050 | 0.020 | 0.030 | 0.015 |

A spike on four such nodes had a `net_error` of 0.090 and 0.080, against 0.142 paced. The bystander's p99 in it was 3.4 and 4.9 ms, against 3.2.

Pinning matters most. Without it the job in lockstep had 0.748, though the one that only computes had 0.008. On two nodes of four cores, eight ranks that were due 5.9 CPUs got 4.0 with only the
borrower pinned, 4.7 paced, 5.3 if pinned while 80% of them were runnable, and 5.5 if pinned from 40%, which was kept. That still leaves the borrower 14% too much.

## Why it is not the default

These are single runs of 632fb27, on a quiet machine of 32 cores.

| load | `net_error`, paced | by the kernel | `idle`, paced | by the kernel |
|---|---|---|---|---|
| `random --whole-cores --fit 9,8`, seed 751252113 | 0.092 | 0.113 | 0.028 | 0.006 |
| seed 3046908325 | 0.055 | 0.083 | 0.017 | 0.002 |
| seed 3166405778 | 0.286 | 0.331 | 0.022 | 0.021 |
| `spike-cores`, seed 2155585754 | not run | 0.141 | | 0.014 |
| `spike-heavy`, seed 3539407217 | not run | 0.275 | | 0.041 |

Earlier commits, paced, had 0.11 to 0.12 and 0.12 to 0.16 on the last two. In `spike-cores` the three worst tenants all ran short jobs. It had `net_lapses` 0.176, `working_s` 5.7, `regrow_s` 4.2,
`useful_work` 0.75, and a bystander's p99 of 3.2 ms (4.5 when quiet). In `spike-heavy` the borrower was never packed, and the ranks got 12 of their 14.8 CPUs.

The causes were not found. These are the suspects:

- The least weight of an awaited tenant counts a rival with one thread, though that leaves other cores free. In a trace it rose from 15 to 350, beside a short job's 1,750 and a third tenant's 30.
- A tenant is awaited for as long as it has a thread for checkpoints, which may be nearly always. While it is paced for that, it is not pinned.
- The node's own threads now go ahead of every tenant, even for work that could wait.

## What failed

- **Letting a light tenant's checkpoints go first on their replicas.** Short jobs took a median of 248 ms against 260, on crowded cores, which is within the noise.
- **Lag that grew during sleep.** A thread that napped every 0.29 s woke with full credit each time, and got 22% too much. Lag now stands still then.
- **`ip netns exec` hides the cgroups,** so the harness starts pinned nodes with `nsenter`.

## The judge

The net figures now count the nodes' timed work for a tenant as its service. Under cgroup v1 the `cpu` controller counts nothing, and paced nodes have no
cgroups, so the figure is the nodes' report of their threads' CPU clocks, capped by what the harness saw their processes use. Under v2 it could be compared with
the cgroups' own `cpu.stat`: 14.63 s against 14.59, and 7.68 against 7.69. This change alone lowers `net_error`, which is no gain of the system's, so every comparison here is by the new judge.

`share-own-work`, which is paced, still misses by it: 0.156 on quiet cores, and 0.099 and 0.222 on crowded ones. The first of those two was before the pool of threads for pages.

## Version 2

Debian's 6.1 and 6.12 kernels ran under `qemu-system-x86_64 -accel tcg -cpu max,-smap`, with two cores, systemd 252 and the supplied units. (With SMAP, that emulator
faults on a runner's return to its thread.) Tenants of weights 3 and 1 got 3.03 and 3.16 to 1, with the node as an ordinary user. After SIGKILL systemd restarted it, and
neither that nor a stop left a cgroup. systemd then logs "Failed to kill control group, ignoring", since it cannot list a threaded cgroup's processes. The workers die with their node anyway.

Not tried under v2: real hardware, and so any latency; several nodes; containers; kernels before 6.1.

## Longer turns

64 of the aligner's threads on each of four cores, in turn, six runs of each on a quiet machine:

| slice | `useful_work` | mean |
|---|---|---|
| 8 ms | 0.72 to 0.86 | 0.78 |
| 32 ms | 0.74 to 0.87 | 0.82 |
| 128 ms | 0.77 to 0.96 | 0.88 |

Slices are now 128 ms, or less if a round would pass 8 s or the worker gets under half a CPU. They go back to 8 ms once any of the worker's threads waits for another, yields or naps, since that thread could otherwise wait a whole round.
