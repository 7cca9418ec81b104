# A bare mount point on FUSE was taken for the FUSE mount

**How it showed.** A node that lacked the inner of two FUSE mounts published on the outer one.

**Found by.** An independent tester of the connectors.

**Cause.** FUSE, CIFS and 9P may renumber inodes, so all file systems of one such kind had one name.

**Fix.** The name says how deep the store lies in its file system. That is always deeper in an outer one.

**Test.** `tests/cases/connectors/inner-fuse-mount-is-taken-for-the-outer.py`.

**Cost.** A few more `stat` calls. Two such file systems that are mounted at the very same path still look alike.
