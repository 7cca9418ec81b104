# A catalog that went back in the same power cut as its nodes was not noticed

**How it showed.** Every machine lost power, and the only controller came back with a disk that was a second old. A job's checkpoint had dropped output that the controller no longer had, and the job hung.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A node saved its position in the catalog every five seconds, but its checkpoints rested on later ones.

**Fix.** After a power cut a node has nothing but its store, so that is where the position belongs. Every append, checkpoint and seal carries its sender's position. The holder puts that in its journal just before the write, for that job,
and one sync covers both. It does the same when it forgets a job that has ended, and keeps the last 256 of those. A node that restarts sets aside each job whose position is past the one that it remembers.
A catalog that includes the position gives the job back as the node joins. One that does not fails the job, and says why.

Positions are kept for each job, so that a late write from a lost history condemns no other job. Those from before the node last left a catalog do not count, or a spell with the wrong disk could fail a sound job at a later restart.
Syncing a file before acting on each reply would have put a sync into every move and spawn, and stopped a node whose disk is full.

**Tests.** `tests/cases/control/old-catalog-in-a-power-cut.py`, and unit tests in `protocol::lineage` and `storage::table`.

**Cost.** The wire format and the disk's format changed, and a node's file `cluster` has one more field. Each request to a holder, and the journal for each job in it, has about 25 bytes more. There is no further sync.
