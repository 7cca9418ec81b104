# A node that the others could not reach made an allocation fail

**How it showed.** A job needed all three nodes' memory. The others could not reach one node for over a minute, though it still had its lease, and an allocation failed with `ENOMEM`.

**Found by.** An independent tester.

**Cause.** A node's wait for room [is not counted while a node is away](absent-node-fails-an-allocation.md). But only the leader knew that one was cut off.

**Fix.** The leader's advice says whether any node cannot reach another, and such time does not count towards a refusal either. `jobs` names the two nodes.

**Test.** `tests/cases/promises/cut-off-node-fails-an-allocation.py`.

**Cost.** While any two nodes cannot reach each other, a request that finds no room waits, where it used to be refused after 60 s. The advice has one more field.
