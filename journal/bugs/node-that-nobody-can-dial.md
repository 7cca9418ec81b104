# One node that nobody could dial hung every job, and `health` was content

**How it showed.** In an independent audit a node could reach the others, but its own port was closed. It was shown as up and given threads, and every job with a thread there hung with no reason given.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A lease needs only a node's own calls to the controllers. Nothing checked the other direction, or the way between nodes.

**Fix.** Each node pings the three that follow it, and the one before it, once a second, and reports which answer and which have failed five times in a row (`node::pings`). `health` names every such pair, and `jobs` does if the job has a thread there.
The leader shuns a node that some node cannot reach and none can (`controller::state::unreachable`): the planner treats it as draining. If it still has threads after 30 s, its lease is left to run out, and they are restored
elsewhere. One answered ping clears it. If most nodes cannot be reached, none is shunned, since the threads would have nowhere better to go.

**Tests.** `tests/cases/promises/node-that-nobody-can-dial.py`, and `crates/controller/src/tests/unreachable.rs` for a node whose threads cannot leave.

**A second bug that this fix caused.** Under a long lease, a node that was paused for a minute was refused its first heartbeat on waking, before any ping could clear it. It ended its threads, and they were restored only when
the lease ran out. A node must now also have made 40 reports since it was shunned. `a_node_that_was_paused_within_its_lease_keeps_it_until_it_can_be_pinged_again` shows that.

**A third.** A job that needed no mail, and was too large for the other nodes, used to finish on such a node. Now its node lost its lease, and the job waited for room for ever. A node keeps its lease while the sound nodes
lack the room for its largest thread, or for all of them. `a_node_keeps_its_lease_while_no_other_has_room_for_its_thread` shows that.

**A fourth.** Such a node took no job, even one that no other node could ever start. Such a job now goes there whole. One that merely waits for room does not, since a job that was split would stand still and keep its memory.
The test is `tests/cases/promises/only-an-undialled-node-fits.py`.

**A fifth.** A node was pinged only by those before it, so in a partition of eight nodes or more the first on each side was shunned. The node after it now pings it too.
The test is `every_node_is_pinged_from_its_own_side_of_a_partition`. A node that a partition parts from all four of those is still shunned, which costs time only.

A thread that grows until only such a node would do [now gets there too](thread-outgrows-the-dialled-nodes.md).

**Still so.** A cut between just two nodes delays their mail for as long as it lasts.

**Cost.** Four connections and four small calls a second for each node. A node that is cut off from all others for more than about 40 s now loses its threads' work since their last checkpoints.
Nodes have a new request, and a report has two new fields.
