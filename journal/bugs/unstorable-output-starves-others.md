# Output that could not be stored held up other tenants'

**How it showed.** A worker sent output with a gap for 120 threads. Another tenant's job then printed 0.5 MiB a second, and not 20.

**Found by.** An independent tester of the guards between tenants.

**Cause.** Turns went by thread, and every request that stored nothing was followed by a pause for all.

**Fix.** Tenants take turns, and only one that had nothing stored pauses. That also covers output which waits for room under a storage limit.

**Test.** `tests/cases/tenants/output-with-gaps-starves-other-tenants.py`.

**Cost.** The node still offers such output until its job ends. It cannot kill the worker, since only the leader knows where a thread's first chunk should begin.
