# A new leader took bare mount points for a shared folder

**How it showed.** An array waited for its folder to be mounted. After the controller restarted, its tasks succeeded with their files on the nodes' own disks.

**Found by.** An independent tester of the connectors.

**Cause.** The folder by which one node proves to another that they share a file system had the job's name. A node's own leftover then counted as proof.

**Fix.** Each probe has a random name, and is removed whatever it shows.

**Test.** `tests/cases/connectors/restart-makes-bare-mount-points-shared.py`.

**Cost.** A crash can leave an empty probe behind.
