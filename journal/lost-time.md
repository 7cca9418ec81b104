# Lost time

## The problem

A tenant that missed its share could not be told why, and neither could we. A throwaway probe that sampled every thread 100 times a second
found that in 11 of 13 loads that missed P4, waiting behind a tenant that had too much was at most 8% of the loss. Work on the weights had been aimed at the wrong thing.

## The design

Each thread is in one of 18 states, and each state is timed by whoever can see it.

| who | times | how |
|---|---|---|
| worker | the waits of a thread that has started | one word for each state in the shared page, which holds a count and an integral, so a change is one atomic addition |
| node | starting, restoring, moving and exiting; running, from the kernel; who had the CPU while threads were queued | a clock for each job, which is touched only when a thread changes state |
| leader | threads with no node, or a silent one; whether a CPU was free elsewhere | the directory's counts, and two running sums over the nodes |

The node cuts a worker's claims down to the time that its threads had. The leader gives what nobody has timed to `start`, or to `spawn` in a job that has spawned,
so the states add up to the threads' lives in the directory.

## Options

These fell on paper, and none was built.

| option | why not |
|---|---|
| Sample states at each heartbeat | A job of 50 ms is seen once or never, and heartbeats are sent early at just the events that are being measured. |
| Sample 100 times a second, as the probe did | It wakes every node 100 times a second, and 1,000 small nodes share one machine in tests. |
| Put the waits under the sequence lock of the runnable count | That count is changed under the run queue's lock, and a change from one wait to another takes no lock now. |
| Let the leader work out all that workers do not see | It knows neither that a birth waits for room nor when a move's pause begins. |
| Count a lost node's time when its session ends | It comes in one lump, seconds after the shortfall that it explains. |
| Call all queueing on a shared node "behind another tenant" | 100 threads beside one stranger would blame it for 99 CPUs. Each cause is blamed for at most the CPU that it had. |
| Blame a job's `peer` time on its lost or queued ranks | An idle server's waits would be blamed too. The states stay as they were seen. |

## From states to lost CPU

Threads' seconds are not CPU seconds. The benchmark takes each second's shortfall from the kernel, and divides it by the waits that a full share would have ended.

The first version blamed `exit` for 85.8 of the 86.0 s that `spawn-round-trips` lost. That time is real: about 26 children at any moment had exited, and
waited for the directory to record it. But their parent had heard at once, so they held up nobody. Exits are now the first waits that are left out when a tenant has more threads than demand.

The second version blamed `behind_other_tenant` for 73 of those 86 s. The job's 33 children queue behind one another for a few milliseconds, and the other tenant
runs between those bursts, while the parent waits. Means over 250 ms cannot tell that from a queue behind that tenant. Now others are blamed for no more than the CPU
that a job did not get while it had a runnable thread, and queueing behind its own threads is left out before spawns are. A new run gave `spawn` 80%, against the probe's 91%.

`contended_error` takes the uncontended excess off a window's excess, and stops at zero. Leaving it out of the sum instead would turn a debt that was repaid
in a quiet moment into a shortfall, and the new key could then be above `net_error`.

## Against known causes

One real run of each, by `cargo xtask bench NAME --seed 1` on 8 cores of a machine whose other cores were overloaded. All but `spawn-round-trips` ran before the bound on bursts.

| scenario | `net_error` | `contended_error` | the victim's lost CPU seconds |
|---|---|---|---|
| `blocked-in-checkpoint` | 0.97 | 0.64 | `checkpoint` 93.5, `peer` 0.6 |
| `spawn-round-trips` | 1.15 | 1.13 | `spawn` 74.5, `behind_other_tenant` 17.1 |
| `job-start-and-exit` | 0.41 | 0.41 | `start` 17.1, `exit` 2.5 |
| `cores-behind-memory` | 2.74 | 2.74 | `behind_own_threads` 173.7, `memory` 2.0 |
| `gang-on-slow-links` | 0.24 | 0.24 | `peer` 23.8 |
| `crash-stalls-a-gang` | 0.31 | 0.15 | `peer` 14.9, `recovery` 8.3 |
| `light-tenant-takes-the-rest` | 3.54 | 0.77 | `start` 12.8, `behind_other_tenant` 3.0 |

A state says what a thread waited for, which can be one step from the cause. Threads that memory keeps on too few nodes are `behind_own_threads`, and a slow link or
a lost neighbour is `peer`. The model gives `cores-behind-memory` the same cause as the real run.

We expected `light-tenant-takes-the-rest` to pass by the new key, and it does not. The heavy tenant was short, and had a thread queued for about a fifth of the time,
so a fifth of the light one's excess counts. A second run, with the bound on bursts, gave 0.40 beside a `net_error` of 3.91.

## The cost

`perf record -e cpu-clock` sampled a controller, two nodes and their workers for 15 s. A sample counts if any frame that is inlined at its address is in the accounts' files.
That leaves out the kernel's part, which is one more reading of each worker's CPU clock for each heartbeat, and calls out of those files. The machine was too busy to
show so small a difference by timing two builds.

| load | samples | the accounts' part |
|---|---|---|
| 8 jobs of 16 threads that only compute | 103,892 | 0.004% |
| 2 jobs of 8 ranks that meet every millisecond | 116,354 | 0.015% |
| 2 ranks on one node that only exchange messages | 51,665 and 58,812 | 0.19% and 0.17% |

A heartbeat grows by about 5 bytes for each state that a job has been in on that node. The long native runs add 20 s to a benchmark for each kind of job.
