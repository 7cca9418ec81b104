# Shrinking a borrower, and growing it back

*The planner that this entry describes has been [replaced](one-planner.md).*

The handover ends when the borrower is on the fewest machines that hold its share and its memory. The planner
decides which machines, when, and where the bytes go. Figures marked *model* come from the fluid simulation
(see [fair share](fair-share.md)), in which links are perfect and a warm thread costs a tenth of its size.

## One order of machines serves three purposes

Each tenant has a fixed order in which it gives up machines. A spiking tenant's threads are placed by counting
its share off the end of that order, so they start where the borrower will leave and never move. The shrink
keeps the front of it. And checkpoints' second copies go from the back to the front, so the shrink finds them.

The depth of a future shrink is unknown. The ways to aim the copies, reasoned about but not all built:

| aim | if the shrink is as foreseen | if it is one machine deeper |
|---|---|---|
| Each outer machine at one inner machine | Every move is warm | One machine's threads are all cold, and its link sets the time |
| Each outer machine at up to six of the core (chosen) | Every move is warm | A sixth of each machine is cold, on all links at once |

The core is what the tenant would keep if its greatest rival wanted everything, rounded down, and between a third
and a half of its machines. While a tenant is shrunk its map is frozen, or nodes would give up the way back. With
no checkpoints at stake, the lightest machines are emptied.

| *model*, 1,900 threads, 16 machines to 6 | floor | handover | regrow |
|---|---|---|---|
| cold | 13.9 s | 15.3 s | 15.3 s |
| warm | 13.9 s | 1.9 s | 1.8 s |

The borrower starts on 16 machines, not 12, and that is deliberate. Its rival's four threads can use only one CPU
each of four nodes of 1.5, and the borrower is entitled to the halves.

## Being on many machines is not a reason to shrink

The first rule was "shrink whenever the share would fit on two machines fewer". Beside twelve small bursty tenants
it fought with the rule for growing: the borrower shrank off the scraps, went short when small jobs landed on it,
grew onto the scraps, and shrank again. It moved 2,089 threads in 210 quiet seconds (*model*). Now a shrink needs a
sudden fall in entitlement, or a share under 65% of the nodes held, and never undoes a growth. The same run moves 8.

The converse showed on real processes. Small jobs crowded the shrunk borrower, it grew a little, took itself for
a tenant among bursty neighbours, and spread over all 16 nodes in mid-spike. A shrunk tenant now keeps to its one
spare machine until its entitlement rebounds, unless two attempts have left it over 15% short.

## Waiting

Renting against buying says to wait as long as the move takes, which would double the handover. But weights have
already handed over the CPU, so a wrong guess costs only bytes. The first squeeze is acted on after 6% of the
move's time (0.25 to 2 s), and called off if it ends. One that proves too short teaches: later squeezes of its depth
must last twice as long first. A much deeper one does not wait on its account, so small bursts cannot slow the
spike. Ten bursts of 2 s move 257 threads for the first and none for the other nine (*model*).

In one real `spike-cold` the orders went out 2.4 s after the spike instead of 0.8 s. My best guess, not proved, is
that a dip during the borrower's start-up had been learned as a burst. A squeeze now teaches only if a third of
its fall came back, and each order's reason says how long it waited and why. In the next run, shortened 3.5 times
on a very crowded machine, they went out after 0.4 s, and the handover took 11.67 s against a floor of 9.25 s. That
run also shrank the borrower from 16 machines to 13 in its first seconds, as the demand of the lockstep job beside
it swung, and the spike's short wait came from being taken for more of that squeeze. Both remain to be tamed.

A new job is presumed busy so that its weights are right at once, but nobody is moved for it until nodes have seen
that it is. Small tenants' demand is averaged over 5 s, and only a change of 1.5 machines is believed at once.

## One wave

All orders go out together. Threads go to their checkpoints first. The rest go in six lots from each source, each
to the link that would finish soonest, within the rack if it can. No site both sends and receives, and none is
promised memory that is not free now, so full nodes cannot deadlock. Orders to empty a node allow an eighth more
threads than it reported: without that, four stragglers needed a second wave and 2 s more (*model*).

## Memory must be even too

With heavy-tailed sizes, equal counts of threads are not equal bytes. A node that sends some of a job's threads
picks the same mix of sizes as it has. If a machine is still 16% from even, a few large threads are moved once
things are still. That costs bytes in quiet times, and buys links that finish together.

When memory binds, threads that wait for it take their wants along. Counting only what they had sent 59 of 60
threads to one other node, and back again (*model*).

## A neighbour's gaps taught the wrong lesson

Two real runs waited 9 and 11.5 s to shrink, and one on 16 VMs about as long, which was most of the miss. The reasons
that the orders give showed why. The rival's lone job ends and is resubmitted every few seconds. Each return looked
like a small spike: the borrower was shrunk from 16 machines to 12, grown back in the next gap, and learned that "a
fall of 7.7 CPUs is soon over". The real spike, a fall of 9.4 from a lower start, resembled that. A growth among bursty
neighbours also taught patience for falls of *any* depth. The model had none of this, since its rival's job never ended.

Now a fall is sudden only if it goes below the tenant's recent *low*, and a burst is remembered by how little it left,
not by how much it took. With the gaps added to the model, the old rule moves 763 of the borrower's threads in 33 quiet
seconds, and the new one under 100.

## Afterwards

Packing the borrower is half of the handover. [Keeping the owner's share](keeping-the-share.md) in every window is the other.
