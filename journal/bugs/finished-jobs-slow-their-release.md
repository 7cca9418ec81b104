# Jobs that ended together slowed their own release

**How it showed.** On 600 nodes, 1,200 tasks that exited at once took 12.6 s to succeed, with the leader always busy.

**Found by.** An independent tester of scale.

**Cause.** After every decision the leader looked for every finished job on every node.

**Fix.** A held job keeps the set of nodes that it waits for. It is looked at again only when the last of those lets go, or when its files are published.

**Test.** `tests/cases/scale/jobs-that-end-together-slow-the-leader.py`. With 200 nodes on three crowded cores, and longer for the tasks to start, their ends took 2.3 s of the leader's CPU before the fix, and 0.5 to 0.7 s after it.

**Cost.** After a failover, an entry for each finished job and each node that has yet to sync.

**What failed.** 600 nodes fill three cores by themselves, so the case could not be judged there. While tasks start, the largest item in the leader's profile is the survey that each placement makes. That is unchanged.
