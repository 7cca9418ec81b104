# Receivers that pull

When a job leaves a node altogether, the source measures how fast each destination takes bytes. A destination that runs out of work
takes threads from the one that would finish last.

## The problem

On [100 machines](fleet.md) one busy receiver held a handover for 57 s, where the rest took 18. The planner divides the threads
before anyone knows who will be slow, and nothing took them back.

## The options

- **One queue for all destinations.** Each lane would take the next thread when it had room. That is the plainest way to pull, but a
  warm thread costs a tenth as much at the node that has its checkpoint. Like receivers would trade threads for nothing. It fell on paper.
- **The planner orders again.** It would need each stream's speed in the reports, and it hears only twice a second. It also fell on paper.
- **Work stealing at the source.** Every thread starts out bound for the planner's choice, and only the tail of a slow queue is moved. This was built.

A thread is stolen only if the taker is twice as fast, and would have it in half the time, even though it must then be sent in full.
The move that was under way is called off in the ordinary way, so stealing adds nothing to the protocol.

It is confined in three ways. A thread goes only to a node that the planner chose for its job. A job that is only spreading out is left alone,
since each of those orders is meant for its own destination. And so is a thread that is busy enough for the planner to have placed it by name.

## Where it lives

The choice of which thread goes down which stream was a set of methods on the node's session. It is now `protocol::dispatch`, a state machine with
private state, and stealing is part of it. The simulator runs it through loss, crashes and pauses: 4,000 seeds make about 160,000 moves, and 9,000 of those are stolen.
A test on real processes pauses a receiver while a node is drained.

## What it gains

`micro-slow-receiver` drains a node of 100 cold threads, when one of five receivers has a fiftieth of its link. These are alternating runs on one VM, and the source's link needs 7.0 s.

| | the drain, s | threads stolen |
|---|---|---|
| without stealing | 54, 38, 103 | 0 |
| with it | **7.4, 7.5, 7.4** | 18, 19, 18 |

**`spike-slow` still misses its target of 4.8 s.** In one shortened run, half of the spike's moves had landed after 1.8 s and nine tenths after 5.9, but the borrower ended on eight machines, where seven are allowed, so it was never packed.
At a quarter of the size it was never packed without stealing, and packed after 25 s with it. The planner is not told that a link is slow, so it keeps that node in the borrower's home and goes on ordering threads to it.
Those later orders do not empty a node, so nothing is stolen from them. The next step is for sources to report the speeds that they have measured.
