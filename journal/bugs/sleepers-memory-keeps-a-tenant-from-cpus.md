# Sleepers' memory kept a tenant from a node's CPUs

**How it showed.** An idle tenant's threads filled the node with most CPUs. A busy tenant was 35% short, though they fitted elsewhere.

**Found by.** An independent tester of fair shares.

**Cause.** Moves for CPU needed free memory, and nothing made any.

**Fix.** [The last rule](../redress.md) pairs a move that lacks room with one that makes it. At first that failed in two runs of three: a job that sleeps from its start is never shown not to be coupled, and such jobs were kept whole.

**Test.** `tests/cases/shares/sleepers-memory-keeps-a-tenant-from-cpus.py`.

**Cost.** That of [the last rule](../redress.md).
