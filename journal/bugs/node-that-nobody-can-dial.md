# One node that nobody could dial hung every job, and `health` was content

**How it showed.** In an independent audit a node could reach the others, but its own port was closed. It was shown as up and given threads, and every job with a thread there hung with no reason given.

**Cause.** A lease needs only a node's own calls to the controllers. Nothing checked the other direction, or the way between nodes.

**Fix.** Each node pings the three that follow it once a second, and reports which answer and which have failed five times in a row (`node::pings`). `health` names every such pair, and `jobs` does if the job has a thread there.
The leader shuns a node that some node cannot reach and none can (`controller::state::unreachable`): the planner treats it as draining. If it still has threads after 30 s, its lease is left to run out, and they are restored
elsewhere. One answered ping clears it. If most nodes cannot be reached, none is shunned, since the threads would have nowhere better to go.

**Tests.** `tests/cases/promises/node-that-nobody-can-dial.py`, and `crates/controller/src/tests/unreachable.rs` for a node whose threads cannot leave.

**Still so.** A cut between just two nodes delays their mail for as long as it lasts, and is named only if one of them pings the other.

**Cost.** Three connections and three small calls a second for each node. A node that is cut off from all others for more than about 40 s now loses its threads' work since their last checkpoints.
Nodes have a new request, and a report has two new fields.
