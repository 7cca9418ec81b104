# A lone replacement head answered for the cluster

**How it showed.** A replacement head was started with an empty flags file, and founded a cluster of its own. Clients asked it first, so `health` passed with two heads, and a revocation never reached the cluster.

**Found by.** An independent test.

**Cause.** A client believed the first controller that led anything.

**Fix.** Each request says how many controllers the config lists. A controller that runs alone answers 421 to three or more, before it judges the token, so the client goes on to the next.
It answers only if the client has just found no other controller, and it has nodes. The cluster's nodes never leave for a stray, so a stray has none.

**What failed.** The first fix had no such exception. `promises/one-head-becomes-three.py` then failed, since its real single controller is listed among three.

**Options.** A check of the reply in the client comes too late for a request that changes something. The nodes' rule, a strict majority, would also refuse a single controller that is listed at two addresses, which works today.
The lone head could stop when another cluster's leader calls it, but that is a race, and a forgotten head could then stop a real single controller.

**What is left.** A client that lists fewer than three addresses, or does not send the header, still believes it. So does any client if a new node has joined it and both other controllers refuse connections.

**Test.** `tests/cases/upkeep/lone-replacement-answers-for-the-cluster.py`.

**Cost.** One header. A single controller that is listed among three addresses takes two rounds for each request, and does not answer while one of the others times out, or before it has a node.

**What it broke at first.** An independent test forgot a real single controller's last node, and was then refused and advised to empty the only copy of every job. Jobs now count as nodes do, and the message gives no such advice (`upkeep/sole-controller-asks-to-be-emptied.py`).
