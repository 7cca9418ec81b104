# Fair share: weights first, moves second

*The planner that this entry describes has been [replaced](one-planner.md).*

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

## The first real runs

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
all back would break the next minute instead. At most 3 s of a share is ever owed. The next section mends this.

## Storms, crowds and crowded hosts

Those runs, and the [fault campaign](faults.md), left P4 broken. What follows was measured on otherwise idle virtual
machines of 8 cores, in debug builds unless it says otherwise. Campaigns lasted 1.5 minutes, up to three to a machine.
No check was changed. Printing each half second's shares beside where every thread was showed the causes.

**Demand that was not there** was the largest. In one campaign a node ran no spinner for 17 s, since on paper it was full.

- Threads that wake together every 30 ms queue for a moment, and were reported as runnable. A worker that leaves half
  its rate unused, and has had no unbroken backlog for 60 ms, now reports what it used.
- Every new thread was presumed busy for 0.6 s. A heavy tenant that spawns sleepers so held a node or two for ever,
  and its neighbours' weights were fitted around it. A tenant that has been dozing is now presumed to go on dozing,
  except when threads are placed. I found this last, and it made the difference.

**Tight packing left weights nothing to work with.** A tenant with at most 16 small threads, each getting under a
quarter of a CPU, now *roams*: it is kept on three nodes and four times its share, is restored spread, and is not
shrunk. At 2.5 times, the lightest tenant had a node to itself for 12 s. Roaming needs three contenders or a recent loss, so that
an owner and a borrower still get whole machines. A first version took any fluid tenant, and moved a job in lockstep.

**Faults left debts,** whose repayment would put everybody out a second time. None now arises while a twentieth of the
cluster is silent. I did not measure this change alone.

| campaigns | worst share, by seed from 1 |
|---|---|
| before | 29.1, 23.1, 63.1, 4.5, 4.8, 18.3%; seed 7, confined to two cores, could not be judged |
| with roaming at 2.5 times, no debts, and momentary queues ignored | 10.8, 4.8, 16.3 (20.3 when run again with trimming), 32.8, not run, 11.5% |
| with dozing too, and roaming sooner and at 4 times | 5.4, 0.8, 1.9, 3.1, 3.0, 4.7, 2.2, 1.0, 1.8, 4.6, 0.9, 2.3, 4.3% |
| with all that follows | seeds 1, 4, 14, 15: 2.1, 1.5, 1.3, 3.4%; then seeds 3, 6, 16: 2.8, 4.2, 1.9% |

**Feedback cannot mend a mass arrival.** An excess of X seconds of a share, of which r is repaid, puts one minute out by
X - r and the next by r. So X must be under 12, and in `share-fifty` it was about 12: the lightest tenants were lent the
others' CPUs while those started. A small tenant whose entitlement has just fallen 2.5 times, or which is new and has
landed on empty nodes, now gets a *ceiling* on each node. That idles CPU for a fraction of a second, on purpose.
Ceilings on tenants beside nappers did harm (0.050 to 0.089, *model*), so those are spared.

**The kernel can overrule the weights.** A thread that is due a whole core of two cannot make up for time spent behind
its neighbours' bursts. The governor now trims the others until all fall short by the same part, on the evidence of
`schedstat` alone. Lowering the whole node's budget was rejected on paper: where the loss is the host's latency, it
does not shrink with the rate, so the budget would fall to its floor. My first version took the grain of pacing for
loss, since a worker with 0.003 CPUs runs one tick in 0.7 s, and trimmed all of `share-fifty` by 15%.

| scenario | before | on the way | now |
|---|---|---|---|
| `share-fifty` | 0.220 (release) | 0.114 with ceilings on collapse; 0.163 with the first trimming | 0.071, 0.043, 0.077 |
| `share-mixed` | 0.071, beside another run for 16 s | 0.028, 0.033 | 0.021 |
| `share-lone`, with the node and the harness on its two cores too | 0.156 | 0.128 without trimming; 0.085 | 0.089 |
| `share-threads` | | 0.003 | |
| `share-sleepers` | 0.154 (release) | 0.135, 0.139, 0.122 | 0.099, **with no slack** |

**Nappers get too much.** The tenant that wakes every other second got 7% too much while awake, and about 6% more as its
threads queued to see that it was time to sleep. The books credited that tail as demand. Cut to 70 s, the scenario gave 0.111
with a sleep reported at once, 0.096 with credit only where three quarters of the threads are still runnable, and 0.094
with no credit while it subsides. At full length, the first two together gave 0.122; adding
a payback 2.5 times as quick, 0.111; forgetting what it is owed at each nap instead, 0.102. The first and third, which are
kept, gave 0.099, and 0.090 with the quicker payback, which is left out until it has been tried on the spike. One run each.

None of this section was run on a real spike. [Exact books](#exact-books) replaced its two debts and its ceilings.

## Whole threads on fractional nodes

The second audit found a steady miss. On four nodes of 1.5 CPUs, a tenant due three CPUs for its three threads sat on two
nodes, where they could use 2.5. No other node had a whole CPU to spare, since the halves that it wasted had made its
neighbours look no better off than they should be. Such a tenant may now move in with contenders who have a whole CPU between
them, and they spread onto the halves. In the model the error went from 0.255 to between 0.014 and 0.080, by order of arrival.

## Exact books

After the work on the spike, P4 was broken again with no spike at all: `share-fifty` gave 0.095, 0.126, 0.134, 0.140, 0.135
and 0.083, and `share-sleepers` 0.121 and 0.120. I logged every plan and every step of every governor, and set them beside
the kernel's samples. Share errors are from otherwise idle virtual machines of 8 cores, in release builds. The logs
were taken beside other work.

**The books paid the wrong tenant.** The quickest napper had 12% too much and the steady tenant 9% too little, yet the
planner gave the napper 2.11 of its 2 CPUs and the other 0.90 of its 1. A report's use, which covers a quarter of a second,
was set against the entitlement of the one plan in which it arrived. Pokes had put all nodes' reports in step with the naps,
so the error never averaged out. No gain or limit could have mended that.

Now time is cut into slices of 25 ms, which are closed 0.75 s later. Use is spread over the time that it covers, and a node
says how long ago a job's threads woke or began to sleep, so that a change of demand is dated too.

| a tenant is awake | `share-sleepers` |
|---|---|
| while any node says so, with changes dated | 0.125, 0.152. One node's backlog claims a whole share, so each waking ran from the earliest node's date to the latest's. |
| while half of its demand within 0.2 s either way is seen | 0.100, 0.084. A node that gave it next to no CPU kept some threads runnable for longer than that, and they counted as a second waking. |
| the same, within 0.5 s | 0.054, 0.076. Most wakings of 40 slices are now booked as 39 to 42. |
| and a napper is not packed onto fewer machines when it wakes | 0.037, 0.034, with 400 threads moved instead of 1,400 |

I first blamed the stronger feedback for those moves. With none at all the model still made up to 3,000.

**One debt instead of two.** A minute's error is the running excess at its end less that at its start. Each tenant keeps the
range of its excess for each of the last 60 seconds, and owes the amount that leaves the worst unfinished minute least out:
half of a lone excess, and next to nothing of one that arose under a far larger share. Nothing fades. The second debt had existed because
flickering neighbours put every steady tenant at the limit of the first. Instead, a tenant that is owed 2 s of its share drops
out of the comparison. What contenders lack between them is shared out over 3 s, not at once, so that the first
comers of a crowd are paid for the time that their jobs took to start. A new leader starts with no debts. They are
paid in seconds, so little is lost, and I did not make them durable.

**Ceilings had holes.** The lightest of fifty tenants is due 19 ms a second, so 70 ms is 6% of its minute. One took 200 ms in
the first 0.3 s, on nodes whose other jobs were waiting at their first barrier. It had no ceiling, since on paper it was getting
just its share. Another took 40 ms on a node that it had just been moved to, which had been sent its weight and not its ceiling.
One rule replaces the two that there were: while jobs that have just begun are due a quarter of the cluster, every light
contender is held to its target, wherever its threads are or are going. A ceiling was never below the job's even pace, or one rank would hold up the
rest. Together with the new books, that took `share-fifty` to 0.034 and 0.041, and the model from 0.17 to 0.01.

The next two runs gave 0.036 and 0.066. In the second, the first tenant to be placed had been alone for a moment, and so due
3 CPUs, before any thread of its could run. The books paid it 4 s of its share for that. A newcomer's first 60 ms are now left out.
Six runs then gave 0.038 to 0.068, all too much and all in the minute that begins as the first jobs leave their barrier. A lopsided
tenant's ceilings added up to more than its target, so a ceiling may now be as low as 0.6 of the even pace.

I had suspected the pacer's grain, which turned out to be a few milliseconds either way. A worker's start, 6 ms, does go unpaced, and a tenant that
is spread onto four more nodes gains over a second of its share by it. I left that to the books: charging it in the pacer
would stall a light tenant's thread for two seconds after each move.

**Weights cannot stop a tenant that has a node to itself,** as after a fault or a move by hand. A light tenant that is 2 s of its
share ahead, and that the plan would still give too much, is now held to its entitlement, even if CPU stands idle. I built this on
seeing such a tenant in one fault campaign, and have tested it only in the model. It does nothing for a node that is cut
off, whose ceilings lapse after a second: that was the cause of a 6.9% in seed 103.

**The governor settles its balance over 1.5 s, not 1.** In the model's eight spikes, over eight draws, the owner's worst quarter
second fell under 90% in about as many with the new books as with the old, and often while nodes paid back the overdraft of its
arrival. Over 1.5 s that dip is one point shallower, and over 2 s two, but then a node with flickering tenants overdraws by more than 1% over 14 s.
Those stories still fail on most draws other than the first, as they did before.

**Where that leaves it.** [The results](past-results.md#fair-share-without-a-spike) have every run of the finished code. Eight more of
`share-fifty`, one commit earlier, gave 0.027 to 0.056. Seeds 107, 109, 110 and 111 of the fault campaign had been out by 10.6 to 46%
and now gave 2.4 to 3.5%, but I never reproduced those failures, and the planner's test for contention was mended at the same time.

Two cases have the least slack. The quickest napper uses a tenth of its share while its threads queue to go to sleep, and it is
large, so no more than 3% of its target may be withheld: the rest of the payment has to come from raising the others' (0.063 at worst). And a lone thread on a
host with no core to spare is 7% short, where its neighbours were 3.5% short, since the cluster's own processes take those cores too.
