# Sleepers keep nodes idle while no tenant contends

**How it showed.** Sleeping threads filled the memory of two nodes, and two busy ones shared the third. Those got 0.20 of their 0.40 CPUs for good.

**Found by.** An independent tester of fair share.

**Cause.** Only [the search](../redress.md) exchanges threads between full nodes, and it runs only while some tenant wants more than it is entitled to.

**Still open.** Dropping that condition was not tried. It would let the search suspend threads in every uncontended cluster that is short of memory, which there was no time to test.

**Test.** `tests/cases/shares/sleepers-keep-a-node-idle-without-contention.py`, which is expected to fail.
