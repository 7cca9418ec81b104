# Keeping the core through a short wait

A solver of four ranks, each alone on a node and due a whole CPU, used 2.5 to 2.9 of its 4 CPUs and ran that much slower.
[An earlier look](cores.md#a-job-in-lockstep-uses-28-of-4-cpus) blamed its slowest rank, tried spinning, and retired it. It was half right.

Figures are from one machine of 32 virtual cores, with the spike's borrower, small tenants and bystander running. Its host's speed
changes by a third within minutes, so each comparison switches between its cases every 2 to 6 s *within one run*.

## Where the time goes

`schedstat` had every rank **queued for 13 to 19% of the time, with seven cores idle**, and the busiest running for only 0.78.
So there was no one slow rank. A thread that wakes is put beside a busy one, and every step wakes ranks and nodes some twenty times.
My guess at why: the kernel stops looking for idle cores when most are busy, and takes a halted virtual core for an absent one.

## Telling the kernel where to put things

Each row has two or three spells, and the untouched ones around them gave 2.67 to 3.08.

| | the solver's CPUs | a bystander's round trip, median ms (untouched 1.0 to 1.3) |
|---|---|---|
| the borrower kept off 4 to 10 cores | 2.83 to 3.06 | 1.0 to 1.2 |
| each node and its workers on two cores of their own | 2.49 to 2.75 | 1.0 |
| nodes' mail threads on 3 or 4 cores of their own, and workers off those | 3.25, 3.33 | 1.3, and p99 worse by half |
| the borrower under `nice` 5 or 10 | 2.64 to 2.95 | 0.8 to 1.0 |
| under `nice` 19 | 2.91 to 3.12 | 0.7 to 0.9 |
| under `SCHED_IDLE` | 3.17, 3.32 | 0.6, 0.8 |

None was built. Those that help cannot be undone without privilege, or need nodes on one host to agree, and would starve a
borrower on a machine with no core to spare.

## Spinning, again

The first attempt spun for half a step, and backed off when that found nothing, which was so often that it never spun at all.
A neighbour is up to a whole step late. In turn, for 18 s each:

| | steps a second | the solver's CPUs | bystander's p99, ms |
|---|---|---|---|
| sleeping | 406 | 2.69 | 3.7 |
| spinning for up to 3 ms, yielding | **440** | 3.25 | 4.0 |
| the same without yielding | 460 | 3.31 | 5.1 |

The yielding kind is kept, since the other would hurt a crowded machine. It applies only after steps of under 10 ms, in a worker that is
due a whole CPU and is not using it, so it never takes from the tenant's other threads. The planner counts that CPU as wanted.

**What it costs, and what it flatters.** The job is 8% faster for 21% more CPU, which was its own but would have been lent. That is
about 1.5% of the cluster's work outside a spike. MPI libraries make the same choice. **The spinning counts as CPU received in `share_error`**, as
any use does, and is worth about 0.03 there: one `spike` without spinning gave 0.090, and the next, with it and a few other changes, 0.060.
It counts for nothing in `useful_work`.
