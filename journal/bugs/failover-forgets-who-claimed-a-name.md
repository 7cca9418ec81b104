# A new leader gave away a name whose upload was still open

**How it showed.** Task 3 published `result`, and task 2's delayed request then replaced it.

**Found by.** An independent tester of the connectors.

**Cause.** Claims were in the leader's memory, and only ended jobs' uploads were waited for.

**Fix.** A task looks at a name only once no other job has an upload of it on record.

**Test.** `tests/cases/connectors/failover-forgets-who-claimed-a-name.py`.

**Cost.** Each file takes a walk over the jobs that are publishing.
