# A node that had not joined deleted another's large files

**Found by.** CI, in `operator/swapped-folders-delete-large-files`.

**How it showed.** Nodes came back on each other's disks. The leader admitted none, yet both copies of a finished job's file were deleted. With 16 runs on two cores, four or more lost a copy.

**Cause.** A node looks over its volumes 1 to 3 s after it starts, joined or not, and the leader answers by its name. While the real holders' old leases still ran, the leader took their copies for sound, and so called these ones spare. [The earlier fix](wrong-folder-deletes-copies.md) guarded only the join. The first guess was that a foreign folder had been admitted, but the leader's log had no such join.

**Fix.** A node asks for its volumes' fates only while it has a session. Checkpoints were looked at too: without a session a node forgets only those of threads that have ended.

**Test.** `tests/cases/operator/unjoined-node-deletes-anothers-files.py` makes the race certain, with leases of 60 s and a pause before the crash. It then failed 8 runs of 8, and without that pause 1 of 7. That the pause lets the holders record their place in the catalog is inferred.

**Cost.** A node that cannot join frees and scrubs no large files.
