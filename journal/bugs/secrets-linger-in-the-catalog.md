# A removed job's credentials stay in the catalog's files

**How it showed.** After `rm`, every etcd member's folder still has the secret key. This is open.

**Found by.** An independent test.

**Cause.** The key is written as it is. A deletion only appends to the catalog's log, and etcd keeps old values in its own log and in free pages.

**Test.** `tests/cases/guards/secrets-linger-in-the-catalog.py`, which is expected to fail.

**Options.** None was built. Folding the log and compacting etcd would leave the value in etcd's write-ahead log, which it drops only by whole files. One key for the cluster would pass the test, but would lie on the same disks. A fix needs a key for each job outside etcd, which is replicated, erased with the job, and known to backups, restores and upgrades. Losing such a key would fail a running job, so it is no small change.
