# Three ways to log, built and compared

**Kept: synchronous logging, with payloads at the sender.** It is the slowest of the three when replies
depend on arrival order, and the only one without a case that is ruinous.

Both rivals are in the commit *Build piggybacked logging, and payloads at the receiver's holders, to
measure them*, behind `TIDEWATER_LOGGING=causal|replica`, with the script that made the figures. The next
commit, *Retire piggybacked logging and payloads at the receiver's holders*, removes them.

## What was built

**Causal.** Between ranks, a message does not wait for the log. It carries every answer that is not yet
safe in its sender's log, the sender's own and those it has witnessed; the receiver puts them in its own log,
which is synced in the background. A restored rank asks *every* other rank for its answers, and takes no new
one until all have replied or retired. A rank that has replied refuses any further answer of the lost copy.
A witness may not retire until what it saw is safe with its owner. Output and spawns still wait.
Not built: piggybacking to or from spawned threads (nobody can list them, so those sends wait); remembering
what a peer has been sent already (each packet carries it all, and past 256 answers the send waits after all);
any pacing of the recall, which asks again every 50 ms; charging memory that a recalled answer grants.
It passed the sixteen tests of the mailboxes' seeded world, once the world allowed a message that was lost on its
way to be taken back. It was never run in `crates/sim` or the fault suite.

**Replica.** Each admitted fragment goes into its receiver's log, which is synced after 1 MiB or when a
sender asks. The sender lets go then, and a restored thread reads its mail from its own log. The receiver is
checkpointed when its log is twice its size. Not built: a place for payloads on disk. They go through the
holders' journal, which was made for a few bytes at a time, and stay in the holders' memory. It finished every
real run below, killed workers included, but it did **not** pass the seeded world: with loss and moves, some
runs that press on the bounds stalled, and that was not tracked down or tried again after the last fix.

## Figures

Four nodes of one CPU on one 32-core machine and one disk, release build, after the first changes in
[message-path.md](message-path.md). The load average was 120 to 180 and each cell is one run, so bytes and
factors of three mean something, and smaller differences in time do not.

| | synchronous | causal | replica |
|---|---|---|---|
| `seismic`, 4 x 8 MB, 4,000 steps: MB written; nodes' CPU-s | 313; 3.8 | 313; 5.2 | 902; 5.1 |
| the aligner, 4 x 8 MB: MB written; nodes' CPU-s | 104; 0.22 | 104; 0.28 | 104; 0.26 |
| named round trip, 8 B | 0.21 ms | 0.26 ms | 0.25 ms |
| round trip through `recv()` | 3.9 ms | **0.29 ms** | 1.2 ms (5.8 in another run) |
| 1 MB ping-pong, 330 MB in all: MB written | 708 | 766 | 2,340 |
| `gossip`, 4 ranks: seconds; nodes' CPU-s | 5.0; 4.1 | 2.3; 2.1 | 1.6; 3.1 |
| `farm`, 4 ranks, tasks of 0.5 ms: seconds | 4.1 | **1.3** | 1.9 |
| logged bystander, p50 and p99 | 12 and 94 ms (2.0 and 13 in another run) | **0.56 and 1.1 ms** | 1.8 and 7.1 ms |
| `farm`, 1,200 ranks: seconds; all CPU-s; MB written | 3.2; 16; 211 | 13.9; **69**; 469 | 3.2; 14; **7** |
| `seismic`, one worker killed: seconds | 8.5 | 9.4 | 7.5 |
| `gossip`, one worker killed: seconds | 2.1 | 2.1 | 1.6 |
| `farm` of 1,200, one worker killed: seconds; all CPU-s | 4.7; 20 | **unfinished at 20** (and at 40); 90 | 3.6; 15 |

Replica waits for the same two syncs as synchronous does, so where their times differ, that is the shared
disk's mood. Recovery was measured as a job's whole time with a worker killed, so no lease is in it. At
four ranks it was lost in the noise for all three.

## Why

Causal logging is thirteen times faster where every send follows a logged answer, and that is a real loss.
But every worker of a master must witness all the master's answers, which cost four times the CPU at 1,200
ranks. And losing one node then means 300 ranks each asking 1,199: the job never got past it. Pacing would
cure the collapse, but not the square, which is 225 million exchanges for a quarter of 30,000 ranks. One
unreachable rank holds up every recovery, whether or not the two ever spoke. And its safety rests on an
argument that needed three repairs while it was being written (below), with no model check behind it.

Payloads at the receiver wrote three times the bytes for halos and for bulk traffic, and one-way traffic,
which costs the kept design only its receiver's checkpoints, would all go to disk. Its real gains were light
senders, which [sending mail ahead](message-path.md) gives a move anyway, and senders that exit without
being checkpointed.

## Wrong guesses

- **"Causal logging only has to carry the sender's own answers."** It must carry others' too. A thread's log
  must hold all that it witnessed, or its own safe answers can be orphans. A restored thread has forgotten
  whom it fenced. A witness that retires takes its log with it.
- **"Logging payloads leaves named receives alone."** In the first version a send waited for the whole
  log, mail included, and a named round trip took 3.2 ms. It need wait only for the last answer.
- **"The kept design writes least everywhere."** With 1,200 short-lived senders it wrote thirty times what
  replica did. The likely cause, not confirmed, is that each is checkpointed as it exits, to keep its last message.

## Worth trying

Causal logging for jobs of a few dozen ranks only, where the square is harmless, once it has a model check.
