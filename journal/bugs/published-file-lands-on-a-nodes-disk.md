# Published files landed under a bare mount point

**How it showed.** With one node of two unmounted, 30 tasks succeeded, and 10 to 19 of their files were missing.

**Found by.** An independent tester of the stores.

**Cause.** Each call went to a random node, which made the output folder if it saw none.

**Fix.** A node's folder counts as real if it is on a network file system, or if a second node sees what the first has just made there. The job records what those nodes call the file system: its type, where it is mounted, and an inode. Every later call checks that on the node. A mark that stays in the folder from submission was rejected, since a user who clears the folder would hang the job, and each failed job would leave litter. A plain vote was rejected too, since most nodes may lack the mount.

**Test.** In `tests/cases`: `clients/published-file-lands-on-a-nodes-disk.py`, `clients/most-nodes-lack-the-mount.py`.

**Cost.** A submission makes up to 32 more calls. A job whose store is replaced by another file system waits until it is cancelled.
