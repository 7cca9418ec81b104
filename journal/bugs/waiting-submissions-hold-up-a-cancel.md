# A tenant's waiting submissions kept it from cancelling a job

**How it showed.** With 800 submissions waiting, the same tenant's `cancel` took 70 s.

**Found by.** An independent tester of the API, as a lead.

**Cause.** Submissions counted among a tenant's 64 short requests, though each can wait about ten seconds for a store or for quota.

**Fix.** They have 64 places of their own.

**Test.** `tests/cases/tenants/waiting-submissions-hold-up-a-cancel.py`.

**Cost.** A tenant can have 64 more requests under way.
