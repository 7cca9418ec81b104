# Tasks that passed a large message hung

**How it showed.** Tasks that each sent 40 MiB under a quota of 200 stood still for good: at times with no fault and no reason, and nearly always after a crash.

**Found by.** An independent tester of the queue.

**Cause.** There were three. A node repeated a request for mail's quota only when the sender tried again, every 1.6 s, and the ledger forgets a wait after one. The ledger counted on the peak of a replay that itself waited for quota. And a job that lost a thread while it gave way had that quota kept for it for as long as it lay on disk.

**Fix.** The node repeats such a request itself. A job that has waited for ten seconds is not counted on to release its peak. Nothing is kept for a job that gives way. With only the second of these, 3 of 8 runs still hung, and with the first two, 1 of 8.

**Test.** `tests/cases/queue/tasks-that-pass-a-large-message-hang.py`, `tests/cases/queue/crash-as-a-job-gives-way-hangs-its-tenant.py`.

**Cost.** Such a deadlock lasts ten seconds. The test is a race, and is not made certain.
