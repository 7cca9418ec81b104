# Fair share: weights first, moves second

Promise P4 asks that every contending tenant be within 10% of its share in every sliding minute, and the spike
that an owner have 90% of its entitlement in half a second. No move is that quick, so CPU is handed over by
weights, and threads move only to make possible what weights cannot do. [Shrinking](shrinking.md) covers the moves.

Figures marked *model* come from the fluid simulation, which runs the shipped planner and governors:
`cargo test -p tidewater-scheduler --test fluid -- --nocapture`, with `SEED=N` for other draws. The rest are from
real processes and the kernel's accounting, on a shared machine that was very busy.

## The governor gives every worker the rate that it would get if it were hungry

Rates that add up to the node's CPUs would make a waking tenant wait for the next step. So each worker's rate is
its max-min share supposing that it alone wanted everything. The rates add up to more than the node, and a
balance of CPU seconds pays back what is overdrawn.

- Smoothing a worker's use in both directions left CPU set aside for workers that had gone to sleep: a node of 0.5
  CPUs with flickering tenants used 0.466. Use now falls at once and rises slowly.
- Settling the balance over 0.2 s made the spiking tenant pay for the overshoot of its own arrival: it fell to 75%
  of its entitlement for 150 ms (*model*). Over 1 s, the worst 50 ms is 86%.
- Demand is the count of runnable threads only while a worker has a backlog. Otherwise it is what the worker used.

## Finding the weights

Each tenant's CPUs on all nodes must add up to its target, where its threads happen to be.

| method | result (*model*) |
|---|---|
| One multiplier for each tenant, fitted proportionally, with strides that grow while the error keeps its sign. In "Add the planner: …", retired in "Test the scheduler in a fluid simulation, …" | With 50 tenants, 1,355 plans ran out of their 48 rounds, with a median residual of 0.29. Where targets cannot be met the multipliers must run off to infinity, and long strides made them swing. |
| Six plain rounds of that, then each node in turn shifts CPU from its best-served tenant to its worst | Each step lowers a convex cost, so it cannot swing, and it finds all-or-nothing answers, such as the spike's, in a few sweeps. The 50 tenants' error went from 0.111 to 0.073 with no other change. |

I expected the multipliers to be enough, since they are the textbook answer. They are kept for what they do well:
they run a tenant's threads equally fast everywhere, which the second stage alone would not.

`cargo bench -p tidewater-scheduler`, with 50 tenants and 200 threads a node, before sweeps were bounded by work:

| nodes | a quiet plan | placing a spike | the plan that orders the shrink |
|---|---|---|---|
| 10 | 0.3 ms | 0.3 ms | 0.4 ms |
| 100 | 0.7 ms | 0.8 ms | 2.8 ms |
| 1,000 | 2.7 ms | 4.1 ms | 61 ms |
| 1,000, every tenant on every node | 59 ms | 59 ms | 178 ms |

## Feedback, and how the books lied

What a tenant got too much or too little of is paid back over 10 s, by at most 20% of its weight. Contenders are
compared with one another, so a machine that delivers less than it declared puts nobody in debt.

On real processes a tenant that woke every other second got 10 to 26% too much. Making the feedback stronger made
it *worse* (*model*: 0.067 to 0.087). One node's backlog is enough to claim a whole share, so the planner saw the
tenant as awake from its first node's report of waking until its last node's report of sleep, thought it was owed
CPU, and paid. Now a tenant that is stirring is due, and is given, only its parts of the nodes where it has been
seen awake. The error over six draws fell to between 0.036 and 0.059 (*model*).

## Lockstep

A throttled job in lockstep sleeps on every node but its slowest, so its runnable threads understate its demand.
The slowest node shows the truth, and the others are scaled up to it, by two at most. Such a job also cannot make
up on one node for what it lacks on another, so it is given the same pace everywhere. Nine threads on nodes of 1.5
CPUs beside a hungry tenant: 0.152 at first, 0.046 with both (*model*).

The first version remembered lockstep for ten minutes. An ordinary job can look like it for a second, and was then
spread unevenly and held to its slowest node. It is now forgotten in 30 s, or as soon as the job is seen running
freely at uneven paces.

## Placements that no weights can mend

- Fifty tenants who arrived together piled onto two of eight nodes, and took 16 s to come right (error 0.214, real).
  Room was ranked in quarters of a node, which made all their scraps look alike, and CPU that others could never
  yield was counted as room, so attempts to spread found nothing to do.
- A small tenant alone on a node got 16% too much while a dozen others each lacked too little to notice (*model*).
  The excess is now watched too, and the neediest tenant moves in.
- A tenant whose neighbours sleep and wake every second cannot follow the idle CPU around (0.372, *model*). One whose
  entitlement has rebounded twice in 30 s is spread over twice its peak, and left there.

## Where it stands

Real processes, on 8 nodes of 0.5 CPUs. `cargo xtask bench NAME` gives `share_error` from the kernel's accounting.
One run each, on a machine with two to four times as many tasks as cores.

| scenario | result |
|---|---|
| `share-fifty` (72 s) | 0.176 in the minute that holds the arrivals, and **over the limit**: the light tenants who came first got 2.3 times their share for 2 s, while the others' jobs were starting. In the minutes from 2 s, 5 s and 11 s on, 0.04, 0.03 and 0.02. |
| `share-threads` | All three within 0.01 from 2 s to 47 s. Then other work starved the machine, and the run's figure is 0.163. |
| `share-sleepers` (75 s) | 0.067. It was 0.160 before the books were mended. |
| `spike-cold`, shortened 1.6 times | 0.137, **over the limit**. The spiking tenant had 90% after 0.25 s, and 0.7% of later windows fell short. Outside the spike its lone job waits on its halos and uses about half of its 4 CPUs, so the borrower gets about 10% more than the scenario says that it should. During the cold handover the borrower got 84 to 93%. |

A tenant whose entitlement collapses twentyfold within its first second, because 40 heavier ones arrive, keeps the
old one for a few hundred milliseconds. Against so small a share that is 17% of a minute (*model*), and paying it
all back would break the next minute instead. At most 3 s of a share is ever owed.
