# Lending the gaps between bursts

In `share-spawners` a third or more of the cluster stood idle beside a tenant that wanted all of it. Figures are from VMs of
8 cores. Unless they say otherwise, they are single runs of `share-spawners` cut to 16 s and of `share-solver` cut to 42 s.
Like runs differ by up to 0.4 CPUs, so small differences mean nothing.

## Three causes

- **A ceiling.** The planner held the spinner to 0.7 CPUs because it was ahead of the spawner, which could not use more.
- **Spinning.** The spawner's runners spun for 1.3 CPUs while they waited for joins, and that counted as use. A worker
  now spins through its steps only while no neighbour is hungry. With the spinning back, `idle` was 0.17 instead of 0.05.
  The solver gained nothing from spinning there (5.10 and 5.12 CPUs with it, 5.21 and 5.31 without).
- **The governor's margin.** It sets aside for a bursty worker the time for which its threads are runnable, which is more than they use.

## Who fills the gaps

All of these are without the ceiling.

| design | `idle` | spawner's CPUs | solver's CPUs |
|---|---|---|---|
| The margin stays | 0.09 to 0.12 | 2.2 to 2.7 | 4.94 |
| More credit: up to 1.6 times the node, instead of 1.25 | 0.10, 0.11 | 2.4, 2.8 | 4.96 |
| In the pacer: only what was used is set aside, and the waker has its bucket to run on | 0.01 | 2.4 to 2.5 | 4.68 |
| In the kernel: the same, with every hungry worker that never waits always under `SCHED_IDLE` | 0.01 to 0.07 | 2.8, 3.0 | 5.21, 5.31 |
| **Kept:** `SCHED_IDLE` only beside a bursty worker, and only while the borrower still gets its share | 0.01 to 0.08 | 2.4 to 3.4 | 4.6 to 4.8 |
| The same, also while threads move | | | 5.07, 5.12 |

The pacer alone fills the gaps, but on a full machine the borrower is then on the core when the owner wakes, and the owner
pays. The kernel's idle class gives the core up at once. Only the kept design was committed.

The best row was not kept because it has no floor. Under `SCHED_IDLE` a borrower gets nothing on a machine that strangers keep
busy, and a move waits for its thread's runner. So a borrower that falls a tenth of a second behind its share returns to the
usual class and makes that up, and nobody borrows for three seconds after a move. The planner moves threads all through
`share-solver`, so that scenario gains little. Waiting for only half a second after a move did not help (4.76 and 4.85). Lending during moves was not tried in a spike, where it could slow the handover.

Leaving the idle class takes root or an `RLIMIT_NICE` of 20. A node tries it at start, and without it lends nothing.
`nice` cannot be undone without the same privilege, and [helped less](short-waits.md#telling-the-kernel-where-to-put-things).

## What is still wrong

`fair_error` in `share-spawners` is far from 0.10. The judge takes the spawner to want 4.3 CPUs, and it can use
[about 3](short-children.md) even alone. What it leaves goes to the spinner, which the judge then counts as too much.

## Capacity after a dip

A node's measured capacity rose by only 3% a second, a caution that was meant for cgroup quotas. After a wave of moves the machine
stood partly idle for a quarter of a minute, and the planner took it for a slow one. It now rises at once unless the node has been throttled,
and a fall during moves is reported only slowly. Both were checked on the governor's simulated node, and not measured on a fleet.

## Beside strangers

Eight short fault campaigns kept every promise. With eight busy loops on the same eight cores, two of two broke P4, by 24 and 41%.
Lending is not the cause: the same seeds were 24 and 26% out without it, and 40 and 48% out before any of these changes. The cause has not been found.
