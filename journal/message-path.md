# The path of a message, and the memory that mail takes

All figures are from one 32-core virtual machine at load averages of 80 to 350. Unless it says otherwise
the measured processes had priority over the rest, and builds alternated within a run. There are no hardware
counters there, so no instruction counts. `pingpong` and `seismic` ran on `tidewater dev`, one CPU a node.

## An 8-byte round trip across nodes: met

The aim was three times a plain TCP ping-pong, which took 31 to 58 µs in the same runs (once 18). Over half
of the profile was in waking and being woken. A trip had eight wake-ups, and TCP has two.

| | µs |
|---|---|
| at first | 289 to 326 |
| the node writes to a shared ring, and wakes a runner instead of the control thread | 191 to 193 |
| and that runner spins for up to 300 µs | 128 to 138 |
| and the node polls without limit (not kept) | 31 to 34 |
| and the node polls on a ration of 30 µs for each batch of mail | **32 to 39** |

The runner's spinning is the tenant's CPU time. The node's is nobody's, hence the ration. The last figure
needs four free cores. Without priority, the final build took 47 and 62 µs at a load of 80.

- **Spinning for 120 µs did nothing.** A trip to a sleeping partner took longer, so neither end ever started.
- **On a saturated machine spinning lost:** 280 µs against 160 to 205, and 340 to 400 with the node polling too,
  while TCP, on one core, took 7 to 15. So a runner yields as it spins, and backs off when it misses. With no
  idle core the aim is not met by any build.
- The node was also woken whenever a worker *read*, because it watched the socket for room it did not need.

## Within a worker: not met

The aim was 2 µs. The profile was flat, with nothing over 8%.

| | µs |
|---|---|
| at first | 4.0 to 4.1 |
| return from the gate by a jump instead of `iretq`; fewer locks and clock reads | 3.4 |
| no index of arrivals until a thread asks for anyone's; no tree of owed acks; one pass for a send | **2.9 to 3.0** |
| small fragments share a buffer (without priority: the best of six runs, against 3.2) | 2.7 |
| link-time optimisation (not kept; the best of three) | 2.6 |

Allocation had become a quarter of the profile before the fourth step. What is left is spread over four
passes through the gate and six through a mailbox. Handing a message straight to a waiting thread, past the
run queue, is the next thing to try.

A later profile, on an idle AMD VM, had a fifth of the time at an address with no name: the `XRSTOR` that enters a thread.
After the gate it has nothing to restore, and only zeroes the vector registers, so that no run differs from its replay.
Plain instructions now do that, if the x87 unit is as new. Three runs in turn: 3.04, 3.08 and 3.09 µs before, and
**2.46, 2.41 and 2.35** after. Whole-program optimisation on top gave 2.76, 2.40 and 2.43 against 3.23, 2.64 and 2.51 in
noisier runs, for a build of five minutes, and was not kept. The largest parts left are reading the clock, and the atomic
instructions of the locks that a message passes.

## What robustness costs `seismic` and the aligner: met for the aligner only

The aligner's nodes took 0.22 CPU-seconds beside its workers' 8.5, or 2.6%, with one checkpoint of each rank.
For `seismic`, four ranks of 8 MB on four nodes, these are shares of one profile of each build:

| | before | after |
|---|---|---|
| the solver | 74% | 76% |
| the workers' control threads | 4.9% | 0.5% |
| the runners, outside the solver | 6.3% | 6.3% |
| the nodes' main threads: routing, and taking records | 11.9% | 11.5% |
| the threads that write checkpoints | 2.4% | 4.9% |

The last row follows how many checkpoints fell inside the six seconds, and is 3 to 6% of the solver. Over whole
runs the nodes' CPU fell from 3.7 to 3.3 and from 5.2 to 4.1 seconds, and the time taken did not change.

- Halos that arrive while no thread waits now lie in the ring and wake nobody. That emptied the control threads.
- A record makes three fewer copies on its way to a holder.
- Odd threads put off a checkpoint until their even neighbours' are done, so that their records hold no mail for
  them. I expected 30% fewer bytes on disk, and got **7%** (313 MB to 291).
- Each halo still wakes two nodes. Neighbours in one worker would avoid that, and so would little else.

### Checkpoints read their own mail back

A later profile had the threads that write checkpoints at 5.6% of the solver, a fifth of it in the *merger*, which should
have had nothing to copy. A checkpoint's list of pages and its record were one checksummed piece. Each save read the last
list to check its base, and each merge read it again, so both read the record too, and with it some 10 MB of kept mail. The
record's pages now lie beside the list and go to disk without being encoded first.

Four ranks of 8 MB on four nodes, 13,200 steps, a checkpoint every 5 s; three runs of each in turn. The virtual machine was
idle but its host was not: the same run had taken 16.7 s shortly before.

| | before | record apart | and senders keep twice the mail (not kept) |
|---|---|---|---|
| CPU-s of the nodes' other threads, which write checkpoints | 3.66, 3.52, 4.10 | **1.82, 1.89, 1.95** | 1.64, 1.87, 1.61 |
| that, over the workers' | 3.6% | **1.8%** | 1.6% |
| CPU-s of the nodes' main threads, mostly routing halos | 13.0, 10.8, 14.3 | 12.3, 14.6, 14.8 | 11.3, 14.6, 12.6 |
| seconds | 30.0, 29.2, 31.2 | 29.8, 31.4, 31.8 | 28.7, 30.5, 30.9 |

Keeping more mail would make senders heavier to move, and had little to show, though at this pace the timer and not the mail
set off most checkpoints. The time taken cannot tell the builds apart. `micro-overhead` understates the cost, since its runs
"without" checkpoints still take those that kept mail forces: 28 of them. A throwaway build that keeps all mail and so takes
none until the end needed 16.4 s on the quiet host, against 16.2 and 16.7 with them, one run each.

## Room for mail

**The problem.** Each stream was bounded, but not their sum. A tenant with a quota of 128 MiB broadcast
12 MiB to 99 sleeping ranks and its workers held 1.4 GiB. They now hold 170 MiB.

Charging mail to its thread, as heap is, cannot work: how much a thread holds depends on timing, so a refusal
could not be replayed. Blocking can, since a thread cannot tell. So each *worker* has a room, which the node
charges to its memory and the tenant's quota. Beyond it sends wait, and beyond half as much again incoming
fragments are dropped and sent later. A worker that can get no more has all its threads ask for checkpoints.
Only a message that is larger than all the room that can be had fails the job.

**A wrong first version** let the room take all the quota. It passed its tests, but a sender's backlog would
then leave its receivers no memory to receive into, and a refused allocation, unlike a wait, is final. A room
now grows only while as much again stays free, unless its mail has stood still for ten seconds.

**Not covered** at the time; [a later entry](node-memory.md) counts these against the node. Each worker has 8 MiB for nothing, and the margin is not charged. A thread that arrives
brings its mail whether or not there is room. A capture copies the mail twice in the worker and once or more in
the node, uncharged, for as long as it is being sent. A program that needs more buffering than its quota
allows, in messages that each fit, waits for ever and is not told.

## Mail ahead of a move

Kept mail travelled in the record, inside the pause. Fragments never change, so the node now takes a copy
of them while the thread runs and sends that first; the record holds only tickets for those still kept. Putting
the mail in the thread's pages would have made checkpoints incremental too, but a thread's addresses must
follow from its own history, and mail does not. It is packed once, before pre-copy, so a thread whose pages
take seconds to copy still carries what it sends meanwhile.

Ten moves of inner `seismic` ranks, with links paced to 1 Gbit/s by `--link`, sent 12 to 31 MB each. They
paused for 91 to 363 ms before, and for **61 to 79 ms** after. Checkpoints still hold all kept mail.
