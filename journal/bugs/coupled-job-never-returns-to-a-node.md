# Large coupled ranks never went back to a node

**How it showed.** After an undrain, six ranks of 250 MiB stayed on two of three nodes, 28% short.

**Found by.** An independent tester of fair shares.

**Cause.** A coupled job's move had to pay within 10 s, however long the loss had lasted.

**Fix.** [The last rule](../redress.md) adds the loss up, and moves once it has passed the cost.

**Test.** `tests/cases/shares/coupled-job-never-returns-to-a-node.py`, and `redress.rs` among the scheduler's tests.

**Cost.** That of [the last rule](../redress.md).
