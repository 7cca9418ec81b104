# Reading a shared folder passed the node's memory

**How it showed.** Forty readers took nodes far past their `--memory`.

**Found by.** An independent tester of tenants' limits.

**Cause.** Each range that was read ahead had a buffer of 4 MiB.

**Fix.** A range goes to the cache's file in pieces of 64 KiB.

**Test.** `tests/cases/tenants/reading-a-shared-folder-passes-the-nodes-memory.py`.

**Cost.** More system calls for each range.
