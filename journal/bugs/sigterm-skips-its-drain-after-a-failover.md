# After a failover, a node skipped its drain on SIGTERM

**How it showed.** A node exited at once with "no controller answers", though all three did.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only direct calls ended a silence, and a lease proxy's answers did not. So one old failure stood for good.

**Fix.** A proxy's renewal ends it too.

**Test.** `tests/cases/operator/sigterm-skips-its-drain-after-a-failover.py`.

**Cost.** None.
