# Where the spike's CPU goes

## The problem

`spike` had an `overhead` of 0.11 against a target of 0.05, a `useful_work` of 0.71 to 0.76, and p99 pauses of 620 to 1,440 ms. For six seconds after it was packed,
the borrower was served a fifth less than its share.

## The account

`perf` on `spike-half` at 3c84cc3, cut to a cycle of 50 s, which weighs the moves more than the real one does. The nodes offer 12 CPUs. `overhead` was 0.147.

| who | CPUs | on what |
|---|---|---|
| the nodes' blocking threads | 0.40 | loading moved threads' pages 0.23; syncing logs 0.13 |
| the sessions | 0.36 | When nothing moves, most of it is wake-ups and calls for logs. The governor is 9% of it, measuring links 4%, weighing workers 4% and heartbeats 3%. |
| checkpoints, their disk threads and the links' pacer | 0.44 | 2.4 GB sent. A sixth of the streams' part was page faults in new buffers. |
| the bystanders' control threads | 0.22 | wake-ups |
| other control threads | 0.20 | messages; freeing departed threads, at 1.8 ms each |
| the moves' streams | 0.07 | |
| runners, outside the programs (no part of `overhead`) | 1.1 | ticks, switches, sends and wake-ups. Page faults are 0.04. |

No function has 3% of the session. The cost is in wake-ups with cold caches, so their number is what counts.

## Three wrong guesses

- **That the packed borrower waits for pages.** A trace of `sched_switch` showed its runners runnable behind other runners, and never blocked in the kernel. Of 0.72 idle cores, 0.64 stood
  idle while a runner was queued elsewhere. The kernel stacks them when the host is nine tenths busy.
- **That the owner's threads start slowly.** At full size all 96 were placed, and used 11 CPUs, within 0.15 s. `share_first_s` is 1.5 because tenants get only 16 of their 24 CPUs while the moves last.
- **That the runtime's CPU is what `useful_work` lacks.** The borrower did 0.58 to 0.72 of its native work for each second that it was served, and the solver all of its own. Over nine tenths of the runners'
  samples are in the programs. The likely cause is that each worker has its own copy of the borrower's index, where the native processes share one.

## What was changed

| change | what it gains by itself |
|---|---|
| The first runner sleeps on the links and timers, and stops its tick before a long rest. The kernel's exclusive wake-ups fall back on the control thread when that runner is busy, so no system call hands the watch over. | In a quarter of `spike`, control threads went from 0.18 CPUs to 0.09. Most of that only moved to the runners: the bystanders' whole CPU went from 0.22 to 0.20. Round trips that spin are as before. |
| A computing thread that the planner moved waits for its turn. It used to go first, so all the faults fell in the handover. They also passed for naps, which cut every slice to 8 ms. | The handover's median pause there went from 23.5 ms to 10.8, and p90 from 37 to 17. |
| A move that balances does not preload if its thread will queue for a CPU. | At full size, in one run each, `regrow_s` went from 3.7 to 1.9, and the regrowth's p99 pause from 260 ms to 140. |
| Scans leave hot pages unprotected until the next pass, and a checkpoint's first scan protects none. | Moving 512 MiB, of which 64 are hot, cost 11.1 and 11.6 faults for each hot page, and now 3.1. That is one for the offer and one for each pass. A checkpoint that pre-copies still costs two. |
| A new journal is dropped from the page cache, where it lay in large folios. | In a bare loop a synced append took 333 and 383 µs of CPU, and then 285 and 303. Direct I/O took 276 and 291, which was not worth a second path. |
| Timed checkpoints come due in 32 steps a period, and buffers are used again. | Not measured apart. With the first two changes and that to scans, the nodes went from 0.57 CPUs to 0.53, which is within the noise. |
| Threads that only compute, and wait over a second for a turn, have their appends gathered for up to 250 ms. | Not shown. The one trial, on crowded cores, was all noise. |

## All of them together

b9a1e0a9 and 510e01c3 ran in turn, once each, on 32 cores with one disk. Both have huge pages. The scenarios were cut to a spike of 20 s at 75 s, in a cycle of 50 s, which overstates `overhead`.

| | `spike`, before | after | `spike-cores`, before | after |
|---|---|---|---|---|
| `overhead` | 0.136 | 0.111 | 0.104 | 0.081 |
| the same, in the 15 s before the spike | 0.089 | 0.060 | 0.065 | 0.048 |
| `packed_s` | 2.0 | 1.9 | 3.8 | 2.2 |
| `working_s` | 2.3 | 4.6 | 4.1 | 2.2 |
| `regrow_s` | 6.3 | 5.5 | 12.4 | 2.7 |
| pauses in the handover, p50 and p99, ms | 67, 339 | 30, 115 | 28, 191 | 24, 129 |
| in the regrowth | 502, 3,528 | 201, 2,618 | 153, 5,055 | 181, 7,081 |
| `useful_work` | 0.80 | 0.78 | 0.80 | 0.68 |
| `net_error` | 0.083 | 0.046 | 0.113 | 0.280 |
| `bystander_p99_ms` | 4.1 | 3.9 | 3.6 | 3.5 |

In the last column the borrower used 6.6 CPUs before the spike, and not 17, which spoils its `useful_work` and `net_error` and flatters its `overhead`. Its first checkpoint probably outlasted the shortened warm-up. That was not confirmed.

**The targets for `overhead`, `useful_work` and pauses are missed.**

- With nothing moving, the overhead is already about the target. Most of it is synced appends, which cost about 0.3 ms of CPU on each replica in a bare loop.
- The regrowth's pauses are waits for pages, on the one disk that all the nodes share. On an empty node, threads that park let the next ones run and park, as below. Skipping the preload may have lengthened these in `spike-cores`.
  Not tried: bounding a worker's parked threads, and having the destination refuse moves that balance while that many wait.
- Freezes are still not batched, and nothing was done for the CPU of a tiny move or of a start.

## What failed

**Loading only on demand,** with no background reader, took `overhead` from 0.114 to 0.108 and the regrowth's p99 pause to 9 s. When one thread parks, the next runs and parks too, so a whole node's threads
wait together for a disk that does 15,000 to 45,000 reads a second.
