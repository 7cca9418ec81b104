# Two tenants' tasks took one name

**How it showed.** Both succeeded, and one result was gone.

**Found by.** An independent tester of the connectors.

**Cause.** Claims were kept by tenant.

**Fix.** They are kept by store and name, whatever its case.

**Test.** `tests/cases/connectors/two-tenants-tasks-race-for-a-name.py`.

**Cost.** One tenant's stalled upload delays another's task that wants the same name. Two clusters can still race.
