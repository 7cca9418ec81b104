# A lost thread that had no room held up its tenant's other jobs

**How it showed.** One of three nodes died. Its thread waited for another job to end, and those jobs waited in `malloc` for that thread. After a change of leader, one thread that waited for a node also kept a tenant with no quota from getting any memory.

**Found by.** An independent tester.

**Cause.** The ledger keeps a lost thread's memory free until the thread is restored, however long that takes. A new leader does not know how much that is, so it keeps everything.

**Fix.** Once all of a tenant's lost threads have waited ten seconds for room or for a holder, the cluster keeps nothing free for them. A quota still does, so that it is not passed.

A tenant that has a quota still waited after a change of leader, until [a later fix](new-leader-holds-back-a-quota.md).

**Test.** `tests/cases/promises/lost-thread-holds-up-its-tenant.py` and `new-leader-grants-no-memory.py`.

**Cost.** Running jobs can take room that such a thread would have had later, so it may wait longer.
