# Ended jobs' caches filled the nodes' disks

**How it showed.** Short jobs, one at a time, left no room for another tenant's checkpoint.

**Found by.** An independent tester of tenants' limits.

**Cause.** Each cache lasted for 30 s more, and was allowed 256 MiB however many there were.

**Fix.** Only an array's cache outlasts its use. The least sizes of all caches together leave half of the disk's room.

**Test.** `tests/cases/tenants/ended-jobs-caches-fill-the-nodes-disks.py`.

**Cost.** A plain job's thread that comes back to a node may fetch again.
