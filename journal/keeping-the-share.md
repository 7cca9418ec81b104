# Keeping an owner's share through a spike

*The planner that this entry describes has been [replaced](one-planner.md).*

`handover_s` waits for the last 250 ms window in which the owner has under 90% of its entitlement. The owner had its share
within 0.3 s and the borrower was packed in 6 to 15 s, yet the figure was 35 to 59 s, because a few windows fell short
all through the spike. Averages were no help. What worked was printing every short window beside where each tenant's
threads were, and then what the planner believed at that moment. Figures are from single runs of `spike-cold` with a
shorter timeline, on one machine of 32 cores whose host was often busy, unless marked *model*.

## The steps

| change | windows short | worst window | `handover_s` (packed) |
|---|---|---|---|
| before | 1.5% | 0.86 | 58.7 (15.6) |
| small jobs go to whoever has the greatest part of its share left *after* the loss | 3.0% | 0.86 | 45.1 (15.6) |
| judged *halfway* through the loss; the borrower keeps one machine in common with the owner | 1.3% | 0.86 | 36.4 (12.8) |
| a node that runs dry is refilled; only squeezed tenants choose machines | 0.5% | 0.86 | 37.3 (13.4) |
| split jobs are gathered; a node's jobs are staggered; the owner is aimed 2% high (now 5%) | 0.3% | 0.89 | 13.9 (13.9) |

[The results](past-results.md) have the full runs that followed.

## Whose CPU a small job takes (`lodging.rs`)

A small job takes a whole CPU from one tenant, while that tenant's entitlement falls by only its part of one. My first
rule made things worse. One CPU is 11% of the borrower and 7% of the owner, so comparing what would be left always chose
the owner, three times running. It is the bias towards large parties that apportioning seats has, and has the same cure:
compare at the midpoint.

One lapse still came after bursts of six or seven small jobs. The borrower had lent first, so its lodgers also ended
first, and left three on the owner. The owner now takes only as many as it could bear if all the others ended.

## One node in common (`shrink.rs`, `bridge.rs`)

Packed tightly, owner and borrower share no node, and weights can mend nothing. So the borrower keeps one of the owner's
machines, if that would still be within one of the fewest were its entitlement 10% lower. Its threads there neither leave
nor are joined by others, which also saves a tenth of the bytes. Sending that machine an even part would have used a
seventh link, but left a seventh of the threads on a fraction of a CPU for the whole spike. I did not build it.

## Nodes that run dry (`fill.rs`, `gather.rs`)

A resubmitted job was placed on nodes that already had twelve threads while another stood empty, since the search stopped
once the tenant's own nodes had room on paper. And growing takes over a second to be sure of itself. Now a dry node is
sent a job after 60 ms, and so is one that is down to its last job while another has three.

The first nine jobs of a spike are split, since each thread is then due a whole CPU, and a node left with only their
fragments idles. They are gathered later. Doing that all at once, during the handover, froze 8 MB threads for 361 ms and
caused a lapse of its own; now one job in eight moves one thread at a time, afterwards. Whole jobs that began together
would end together, so a node gives its jobs 100, 92 and 84% in turn.

A job also took 0.55 s to end after its last step, saving 7 MB of mail for each rank that nobody would ever read. Ranks now
tell the directory when they have finished, and the job ends when all have. The gap went from 0.6 s to under 0.1 s.

## One large job in lockstep (`lockstep.rs`)

I tried other owners in the model, and one job of 96 threads in lockstep broke P4 outright: 0.347, with the borrower back on
all 16 nodes. Its runnable threads follow whichever node was slowest last, the planner fed that node and starved the
others, and so on for ever. Demand is now the slowest node's appetite, for the whole job, fading over 10 s. Such a job
starts on whole nodes, takes no lodgers, and is not moved for under 8%. *Model*: 0.03 to 0.04. One real run: 0.085.

**Its `share_s` is still missed.** In that run 19% of windows were short, down to 0.81. Nine nodes are 13.5 CPUs, it uses 12.6, and
it is due 14.4 whenever no small job runs. A tenth node would leave the borrower 16% short all the time, and P4 comes first.

## What I broke on the way

- **The fault campaign's shares** went from 2 to 5% out to between 8 and 46%. To stop a thread counting for more than its node has, I
  had scaled *all* demand by the node's CPUs, a quarter there, instead of capping it. The new appetite also inflated tenants
  that mostly doze. With both mended, nine campaigns gave 0.1 to 7.6%. But [new ceilings](fair-share.md) came at the same time and
  gave 2 to 4% without my mends, so which of them was the cure is not proved.
- **A tenant that wanted 0.02 CPUs a node was squeezed to nothing** whenever the borrower was far short. That was there before.
  It then had a real backlog, claimed six CPUs, and made the borrower shrink too far or regrow too little. Non-contenders now have a floor.
- **A moment's dip deepened a shrink** from seven machines to five, and the owner was shrunk five times over. A slightly deeper
  squeeze must now last 3 s.
- **Ignoring a jump while a tenant stirs** was my first answer to that false claim. It doubled the moves in `share-sleepers`, from about
  500 to 1,050, and was taken out once the floor had removed the cause.
- **Capping demand before it was tallied** mixed CPUs with threads in the books. The model's test of nodes that come and go went from
  about 0.015 to between 0.04 and 0.13, and failed. The cap is now applied when a slice is closed.

The model's tests of large jobs in lockstep judge from 5.25 s on. Until then the lone shot makes a twelfth thread on some of their nodes,
and the worst windows are 0.80 and 0.86.

## Three races that a test lost

A test of the whole retreat failed once in continuous integration. Twenty copies at a time on 8 cores, beside 12 busy loops, made it and
its neighbour fail in 102 runs of 148, and a dump of the planner's survey at each plan showed three causes. After the mends, 213 of 213 passed. No test was changed.

- **A job's size counted only reported threads**, so one of 12 passed for a small one while a node was slow to report, and the borrower stayed beside it.
- **The bridge was built whether or not it was needed.** The test had passed only because it looked within 1.2 s. Now the owner must be 4% off its share.
- **Sleepers are busy while they start**, which on a slow node outlasts the wait before a shrink. A newcomer must now have used 0.1 s of CPU.

## A burst that never happened

One `spike` waited 12.9 s before it shrank, "since a fall to 1.8 CPUs was once over in 6.2 s". The borrower had slept through its first checkpoint,
woken in two steps and so looked volatile, and a volatile tenant that was spread was *given* a remembered burst, as deep as its own sleep.
I first replaced that with a record of real dips. In the model, tenants that nap for 12 s then went from 0.031 to 0.053 on average and 0.079 at worst,
since their first dip comes too late. So the presumption stays, but only when some *other* tenant is volatile too: 0.028, and 0.053 at worst.

## The owner's margin

Aiming the owner 5% high had changed nothing, and my guess was right: the borrower ran up a credit that raised its own target as much.
Reckoning its debts against 95% of its share took the owner from 0.982 of its entitlement to 1.002, and the borrower from 0.976 to 0.953.
(The rest is the bystander's half a CPU, which the harness takes it not to want.) But where cores are scarce the borrower already pays for its
own moves, and a cold spike put it 11% out. I tried 98%, and then retired the lean ("Retire the lean towards an owner").
When the spike ends, the owner's last job is on one node, and
stayed there for 2.5 s. A small tenant that lacks a third of what it wants, and is cheap to move, now goes in 0.3 s, before the borrower's wave.

## The way back

One source finished regrowing 4 s after the rest. Threads of the innermost machines had no retreat, so their second copies lay on any node,
outside the core too. That made them look warm for the way back, where they used up places, and the last source's real returners had to go cold.
Those copies now stay inside the core.

## When moves crowd the tenants

On 32 AMD cores a cold handover leaves tenants 21 of their 24 CPUs, with four or five cores idle in scraps. The owner keeps 12.3 to 13 of its 13.2,
and the borrower has 6.5 of its 8.8: its runners are queued for 30 to 50% of the time. Each attack was three alternating pairs in an idle VM, unless it says otherwise.

| attack | result |
|---|---|
| a third runner for each worker | the borrower gained 0.3 CPUs and the owner lost as much; not kept |
| no trimming of crowded workers' neighbours | no change; the trim stays |
| `nice` 10 for the readers of warm moves | on 32 Intel cores, single runs: handovers of 5.7, 6.1 and 6.4 s, 5.8 at `nice` 5, and **4.35** without. No share was gained. Retired |
| four readers at once on a node, instead of twelve | 5.3 s against 4.35, single runs; not kept |
| [less CPU for each byte](cost-of-a-move.md) | short windows in a full cold spike fell from 15% to 5%, in one run each |

One error was the scenario's. On a slow disk the borrower was still inside its first `checkpoint()` when measuring began, and was counted as
wanting CPU: it had 14.9 of 17.9 before the spike, with eight cores idle. (I inferred that from a fast disk's 25 to 38 s, and did not trace it there.) The warm-up is now 60 s longer, which keeps the phase of its later checkpoints.

## What is left

- [Large hot threads](large-hot-threads.md) have an entry of their own.
- **The model's tests of the worst window pass on their default draw, and some fail on others.**
- A new leader does not know what tenants owe, which can forgive about 6% of a minute.
