# A revoked token still submitted jobs, and locked its tenant out

**How it showed.** 64 requests sent their headers and no bodies. After `tenant revoke` the new token hung, and two minutes later the old one submitted a job.

**Found by.** An independent tester of the guards between tenants, at 8d25f939.

**Cause.** The token was checked once, before the body was read, and a JSON body had no deadline.

**Fix.** Every decision checks the token again. Revoking tokens, or removing their tenant, closes the connections that showed them, in the same decision. A body may be silent for 120 s.

**Test.** `tests/cases/tenants/revoked-token-still-submits-and-locks-out.py`.

**Cost.** One lookup for each decision.
