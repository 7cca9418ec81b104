# A node's reboot or drain made an allocation fail

**How it showed.** A job with no quota needed all three nodes' memory. If one of them was down for over a minute, or was drained for a rolling restart, an allocation failed with `ENOMEM`. That ends most programs, and changes the answer of one that copes.

**Found by.** An independent tester.

**Cause.** A node refused a request after waiting 60 s for room, whatever the reason. The ledger counted a node that was down for five minutes only, and a drained one not at all.

**Fix.** For a running job the ledger counts every node that has not been forgotten. A node's 60 s run only while the controller and all nodes are there. The same goes for room for a message. `jobs` names the node that is waited for.

**Test.** `tests/cases/promises/absent-node-fails-an-allocation.py`, `rolling-restart-fails-an-allocation.py`, and `only_a_running_job_waits_for_a_node_that_is_drained_or_long_gone` in the ledger.

**Cost.** A request that the remaining nodes cannot meet waits until the node is back or forgotten, where it used to be refused. A new job is refused as before. No format changed.
