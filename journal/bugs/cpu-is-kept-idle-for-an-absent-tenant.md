# A node kept CPU idle for a tenant that could not come

**How it showed.** One CPU of two stood idle for a whole minute, and the node's only tenant was 30% short.

**Found by.** An independent tester of fair shares.

**Cause.** The rival's demand was just at the threshold for being spread. Each flicker began the node's wait of 10 s again. The node also waited for tenants that had no thread on its way.

**Fix.** The threshold has a dead band, and a node remembers how long it has waited through a flicker. After 3 s it waits only for a tenant whose threads are lost or bound for it. Remembering alone was tried first, and left the tenant 27% short over 10 s.

**Test.** `tests/cases/shares/cpu-is-kept-idle-for-an-absent-tenant.py`.

**Cost.** None was measured.
