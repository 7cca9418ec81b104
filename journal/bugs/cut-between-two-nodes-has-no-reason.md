# A cut between two nodes held up a job with no reason given

**How it showed.** Two ranks on the first and the fifth of eight nodes waited for each other's mail, and their job was shown as running.

**Found by.** A developer, by reading.

**Cause.** A node pinged only its neighbours in the order of ids.

**Fix.** It also pings the nodes that it has sent mail, one at a time, and stays with one that does not answer. `jobs` and `health` then name the pair, and `--time` does not count the wait.

**What was not built.** Mail is not relayed by a third node. It is delayed until the cut is mended, as P3 allows.

**Test.** `tests/cases/mail/cut-between-two-nodes-has-no-reason.py`.

**Cost.** One more ping for each round of a node that sends mail.
