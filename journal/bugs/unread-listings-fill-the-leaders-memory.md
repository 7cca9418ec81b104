# Unread listings filled the leader's memory

**How it showed.** 64 unread requests for an array's tasks took the leader past 2 GiB.

**Found by.** An independent tester of the guards between tenants, at 8d25f939.

**Cause.** Each of 2,000 tasks repeated the arguments. A reply was encoded whole, and kept for as long as its connection.

**Fix.** A tenant holds four listings at a time. Lists of jobs, tasks, threads and files are encoded as they are read, and tasks share one copy of the arguments. A connection ends once its client has taken nothing for 120 s. Shorter pages were rejected, since the API promises 2,000 tasks in each.

**Test.** `tests/cases/tenants/unread-listings-fill-the-leaders-memory.py`.

**Cost.** Those replies have no `Content-Length`. Four stalled readers delay their own tenant's other listings, for up to 120 s.
