# Cells: taking the nodes off the leader

At 1,000 nodes one leader held two connections to every node, answered 4,000 heartbeats a second and took each
node's directory requests one by one. It was 22% busy. Worse, when it was killed at the peak, 716 nodes' leases
lapsed. By our reading of the code, all of them dialled its successor at once, and each was sent the whole list of
members again.

## What is divided, and what is not

| option | why, or why not |
|---|---|
| Shards that each own some sessions and a range of the directory | The end of a session, a move between cells, and a spawn with its quota, addresses and placement would each become a transaction among controllers. P1 would need a new proof, for the sake of work that takes microseconds a thread. Not built. |
| Relays that only batch | Plainly safe, but every lease would still hang on the leader being there at that moment. Not built. |
| A longer lease for nodes behind a relay | It rides out a failover, but every dead node's threads wait that much longer. Not built. |
| **Stewards with warrants** | Built. Connections, renewals, pokes and the list of members are divided. Deciding is not. |

So the leader still hears of every node's load, about twice a second and in batches, because the planner needs it. It
still applies every change to the directory, and answers lookups, in batches. A steward's cache of locations was
considered and dropped: a node asks only after its own cache and the forwarding hints have failed, which is just
when another cache would be wrong too.

Cells are only advice. Nodes 1 to 128 are the leader's, so a small cluster runs as it always did, and so does one
with a single controller. Each further 128 go to one of the other controllers. Nothing breaks if two stewards
serve one node at once, so there is no lease on a cell and nothing about cells in the catalog.

## Why recovery still starts only after a lease is certainly over

Only the leader ends a session. Let L be the session's lease, and `margin` the allowance for clocks that differ by a tenth.

1. A steward sends a round at time S by its own clock. For each heartbeat in it, the leader gives a *warrant*, and will
   not end that session for `margin(1.5 L)` from when it got the round, which was after S.
2. The steward counts the warrant as ending at S + 1.5 L. Asked for a lease at time t, it gives at most what is then
   left. The node counts that from when it sent its request, which was before t. So the lease ends within 1.5 L of
   S, measured partly on the steward's clock and partly on the node's. The sum is no longer than the slower would make it.
3. A steward that is paused reads its clock afresh before each grant. One that restarts has no warrants, and a new
   id, so it cannot return the old ones either.
4. The leader gives warrants only while its term is valid. Its successor knows of none, so it waits `margin(1.5 L)` for
   every session. That is 5.1 s where it was 4.9 s.
5. Waiting out the warrant would make every dead node cost 5.1 s instead of 3.4 s. So a steward *returns* a warrant once
   `margin` of the last lease under it has passed. It forgets the warrant before it says so, and ignores the answers to
   all earlier rounds. The leader ignores a return unless it comes from a later round than the last that asked. A late
   or repeated message can therefore only lengthen the wait.

A node that dies along with its steward or the leader costs the full 5.1 s.

`crates/sim` runs the shipped `Leases` and `Warrants` with two stewards that restart, pause and are cut off, rounds
that overlap and repeat, and nodes that change stewards at random. Its checker now also fails the moment that a session
is ended inside its node's lease. It catches both planted mistakes: a lease that outlasts its warrant, and a leader that
does not wait for warrants.

## Losing a controller

- **A steward.** A node's next heartbeat fails, or is overdue after L/6. It goes to the leader, with most of its lease
  left, and is sent to another steward.
- **The leader.** Stewards go on renewing, for at least 3 s from a node's last report, and then turn the node away while it
  still has time to look for the leader itself. A new leader announces itself to the stewards, and dials only its own cell.
  The members' versions are now in the catalog, so nobody is sent the list again.

At 1,000 nodes the busiest controller went from 0.72 to 0.37 cores, and two renewals were late through the loss of the leader
and a steward: see [past-scale-runs.md](past-scale-runs.md). The simulator ran 200,000 seeds with stewards, and found no violation.

## Advice must stay in step

The obvious steward answers each heartbeat at once, with the advice that it last fetched. But a recall of quota takes a
node's second heartbeat as proof that it has heard, and a ceiling is good for one second. So a steward holds a heartbeat
until its round is answered. Only if that takes 250 ms does the node get a lease alone, and the advice with its next
heartbeat. Every other routine heartbeat of a busy node gets a lease alone and goes no further.

## Two old faults that this turned up

Both were found by reading, not by a failure.

- A leader started with a shorter `--lease` waited out the old one once, and then renewed for its own, while the node went
  on counting the length that it had been told when it joined. Each session now keeps its own length.
- A poke may be lost, and nothing else made a node sync. A thread placed on a quiet node at that moment would never have
  started. Advice now says whether there is news.
