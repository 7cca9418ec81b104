# Two workers filled a node within their allowances

**How it showed.** Two tenants with 32 MiB each held 110 MiB each on a node of 256 MiB, and four others waited for ever for 4 MiB.

**Found by.** A run of CI, after which only the test was changed.

**Cause.** What a worker holds unasked is taken from what its node can grant, but allowances ended only at 125% of the node's memory.

**Fix.** While a node is short, a tenant whose workers hold more than a quota beyond their charges and their needs loses the largest, after three patrols.

**Test.** `tests/cases/security/two-allowances-fill-a-node.py`.

**Cost.** Others wait for up to 15 s first, since arriving mail can honestly look the same for a moment. Each worker still has 28 MiB that no quota counts.
