# A lost thread never got room that two small moves would have made

**How it showed.** In an independent audit, a node died with a thread of 200 MiB. Another node could take it once two threads of 40 MiB had moved. In half the
runs it was handed back every two seconds instead, for as long as anyone watched. The job said only that a thread was "being restored", as it did when no node had room at all.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** There were three.

- The node whose turn it was came from a hash of the epoch, whose lowest bit changed only once in 90 tries.
- A node reported the memory that a thread was waiting for as that thread's own, even if it had not started. Moving it seemed the cheapest cure, so the
  planner ordered that and nothing else, and a thread that has not started cannot move.
- The node handed the thread back after two seconds, even while threads were leaving to make room for it. The next node could then send them back.

**Fix.** The planner counts each thread's tries, and takes the nodes in turn. What a thread waits for before it has started is reported as the node's own
load, and no order picks that thread. A node waits up to 30 s while the planner is moving threads off it. A job whose lost thread fits nowhere says
how much that needs, and the most that any node has free.

**Tests.** `restore-never-gets-room.py` and `no-room-is-called-restoring.py` in `tests/cases/promises`, and
`a_lost_thread_that_fits_nowhere_is_offered_to_every_node_in_turn`.

**Cost.** A thread may stay up to 30 s on a node that cannot make room after all. No format changed shape, but `JobLoad::wanted_bytes` now leaves out threads that have not started.
