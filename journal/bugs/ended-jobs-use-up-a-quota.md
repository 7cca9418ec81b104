# While one thread waits for a node, ended jobs use up their tenant's quota

This bug is open.

**How it shows.** A thread of 600 MiB waited for its node, under a quota of 2 GiB. Six jobs of 200 MiB ran and ended in turn, and the seventh waited, until the lost thread was restored or cancelled.

**Found by.** An independent tester.

**Cause.** The ledger does not know what a lost thread had. So while one is lost it holds back all that the tenant's leases fall by, even what other jobs have freed (`note_fall` in `protocol/src/ledger/mod.rs`).

**What was considered.** Only a fall that comes with a loss need count. But a node reports its leases and its losses at different times, and a mistake would overdraw the quota. No fix has been tried.

**Test.** `tests/cases/promises/ended-jobs-use-up-a-quota.py`, which is expected to fail.
