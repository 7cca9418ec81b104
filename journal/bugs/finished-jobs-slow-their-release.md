# Jobs that ended together slowed their own release

**How it showed.** On 600 nodes, 1,200 tasks that exited at once took 12.6 s to succeed, with the leader always busy.

**Found by.** An independent tester of scale.

**Cause.** After every decision the leader looked for every finished job on every node.

**Fix.** A held job keeps the set of nodes that it waits for. It is looked at again only when the last of those lets go, or when its files are published.

**Test.** `tests/cases/scale/jobs-that-end-together-slow-the-leader.py`.

**Cost.** After a failover, an entry for each finished job and each node that has yet to sync.
