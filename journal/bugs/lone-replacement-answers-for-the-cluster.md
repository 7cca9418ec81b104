# A lone replacement head answered for the cluster

**How it showed.** A replacement head was started with an empty flags file, and founded a cluster of its own. Clients asked it first, so `health` passed with two heads, and a revocation never reached the cluster.

**Found by.** An independent test.

**Cause.** A client believed the first controller that led anything.

**Fix.** Each request says how many controllers the config lists. A controller that runs alone answers 503 to three or more, before it looks at the token, so the client goes on to the next.

**Options.** A check of the reply in the client comes too late for a request that changes something. The nodes' rule, a strict majority, would also refuse a single controller that is listed at two addresses, which works today.
The lone head could stop when another cluster's leader calls it, but that is a race, and a forgotten head could then stop a real single controller.

**What is left.** A client that lists fewer than three addresses, or does not send the header, still believes it.

**Test.** `tests/cases/upkeep/lone-replacement-answers-for-the-cluster.py`.

**Cost.** One header. A single controller cannot be listed at three addresses in one config.
