# Mail: once and in order, through moves and rollbacks

All figures are from one 32-core machine that was shared and busy (load averages of 12 to 50), and
each is one run. They show sizes, not small differences.

## The problem

A message must arrive once and in its sender's order while both ends move, and while either or both
roll back to a checkpoint. Memory must stay bounded with 30,000 senders, yet no bound may keep out the
message that a thread is waiting for. With 200,000 threads, a quiet stream must cost nothing.

## What was chosen, and against what

Two rival ways of logging were built later, and lost: see [logging.md](logging.md). The other
alternatives were rejected by argument. [message-path.md](message-path.md) has newer figures for speed.

**Reliability is end to end, in the thread's record.** The alternative, reliable links between nodes
with forwarding, needs a second protocol for the mail that is inside a node when it dies, and a third
to hand a stream's state over in a move. With the mailbox in the record, a move or a restore is just
loss and reordering, and a node may drop any packet that it has no room for.

**Payloads stay with the sender** until the receiver's checkpoint covers them. Logging them at the
receiver's holders would put every byte on two disks before it could be acknowledged. See below for
how much less of a saving this is than it looks.

**A checkpoint covers what was admitted, read or not.** If it covered only what had been read, a sender
blocked on its kept bytes could not be freed by a checkpoint of a receiver that is waiting for something
else, and that is a deadlock.

**The log is synchronous and lazy.** It is sent only when a send, spawn or output waits for it, one
append at a time. Piggybacked (causal) logging would save that wait, but its recovery must hear from
everyone who might hold an entry. Named receives log nothing, so lockstep solvers never wait.

**Acks describe state, and the newest wins even if it says less.** That one rule handles a receiver
that rolled back. A receiver that rolled back to before it knew its sender cannot speak first, so senders
probe when the job's count of recoveries rises. The ack must echo that count: otherwise a delayed ack from
the dead copy would satisfy the probe, and the stream would go quiet with its message lost.

**A timeout sends a probe, never data.** The probe says how far the sender has got, and the receiver asks
for a resend only if it sees a gap. A throttled worker that answers late then causes no duplicates.

**Channels count weights, not senders.** "Cloned" from one thread can arrive after "dropped" from
another, so a count could touch zero too early. Halving a weight at each clone needs no message at all.

## Figures

Mailboxes alone, with no worker (`cargo run --release -p tidewater-protocol --example mail_cost`, with
the first rule for trimming, below). An idle one is 968 bytes in memory and 59 in a record.

| message | round trip | of which capturing | record bytes for each byte sent |
|---|---|---|---|
| 8 B | 1.11 µs | 0.08 µs | 2.89 |
| 4 KiB | 3.39 µs | 1.04 µs | 0.99 |
| 1 MiB | 412 µs | 97 µs | 0.53 |
| 256 MiB | 737 ms | 445 ms | 1.00 |

On `tidewater dev --nodes 4 --cpus 1`, release build, at a load average near 39:

| what | result |
|---|---|
| 8-byte named round trip, one worker | 5.0 µs (the aim was 2; the profile is flat, with nothing over 8%) |
| the same across nodes | 391 µs |
| the same with `recv()`, so that each reply waits for two disks | 3.5 ms |
| one stream of 1 MB messages across nodes | 0.89 GB/s |
| one stream of 8-byte messages, into `recv()` | 300,000 a second across nodes, 600,000 in one worker |
| 2,999 senders, five 20 kB messages each to one receiver | 1.2 s |
| spawn 3,000 threads and join them | 1.2 s |
| spawn and join one thread at a time | 3.7 ms each |

Four ranks of `seismic` (10.5 MB each, a node each) for 12 s took 16 checkpoints of 22 MB, all to trim
mail. The threads used 41.7 CPU-seconds, the workers' control threads 2.4 and the nodes 7.8. A profile
put 19% of the nodes' time in checkpoints, which makes them about 4% of the solver's. The rest of it is
routing halos, much of that in waking up for each one: the larger cost, and not one of robustness.

## Wrong guesses

**"Keeping payloads at the sender keeps them off the disks."** Only until the sender is checkpointed
itself, since its record must hold what it keeps. When traffic runs both ways each end makes the other
checkpoint, and between half and all of the bytes sent are written to both holders after all (the last
column above). Checkpointing less often does not help: the records grow in proportion. It is a real
saving only for one-way traffic. Checkpoints that neighbours take jointly would remove it.

**"Records are small."** A 300 MB message made a record of 500 MB, the transport refused anything over
256 MiB, and the thread could neither move nor be checkpointed. Bulk streams now take up to 4 GiB.

**"Checkpoints that trim mail can be taken in the background."** Moves go ahead of background
checkpoints. Eight ranks exchanging mail under back-to-back moves confirmed 15 checkpoints in 11 s while
the average move carried 9 MB, and kept mail travels inside the pause. The first rule asked
for a checkpoint at the thread's size, at least 16 MiB; it is now twice the size, at least 4 MiB, which
was not enough alone (those figures are with it). A sender that has had to move with that much now makes
its request urgent. The test of 1,000 such moves went from unfinished at 80 s to 12 s, and to 39 s
in a later run beside other tests. The machine's load also changed between them, so the gain is uncertain.

## How it is tested

`thread_io/tests` runs whole jobs of mailboxes on virtual time, with every size shrunk 256-fold so that
small runs press against the bounds. Packets are lost, repeated and delayed by seconds; threads move and
crash, in pairs too, at every kind of moment. The world panics if a fragment, an output byte or a child's
id ever differs from what left before. 1,500 seeds of each scenario passed (`MAIL_SEEDS`; 60 by default),
and losing the log on purpose is caught. The same programs' real counterparts, in `tests/programs`, run
under forced moves and killed nodes in `crates/cli/tests/cluster/{mail,spawning,replay}.rs`.

## Not done

- A record is one buffer, copied several times on its way. One over 3 GiB cannot be captured, which
  takes several messages of nearly the largest size at once.
- Output that strays in a replay is noticed at the next logged answer, or if it ends short. A thread
  that logs nothing, sends nothing and prints `rdtsc` is not caught.
