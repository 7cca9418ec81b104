# A node that had returned was left empty

**How it showed.** A node with 0.75 of the cluster's 2 CPUs got no thread after an undrain. All three tenants were 37% short.

**Found by.** An independent tester of fair shares.

**Cause.** Each tenant's spread counted as met within 0.99 of a thread. A loss that all share is nobody's lag.

**Fix.** [The last rule](../redress.md) compares service with entitlement, and does not go by the lags.

**Test.** `tests/cases/shares/returned-node-is-left-empty.py`.

**Cost.** That of [the last rule](../redress.md).
