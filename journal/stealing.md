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
