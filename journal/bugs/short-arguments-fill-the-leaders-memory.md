# Short arguments filled the leader's memory

**How it showed.** 440 queued jobs, each with 85,000 arguments of one letter, took the leader past 2 GiB within their tenant's 128 MiB of the catalog.

**Found by.** An independent tester of the guards between tenants, at 8d25f939.

**Cause.** An argument was charged its length in a record, and not its size in memory.

**Fix.** Each argument, variable and input is charged 56 bytes more. An array's tasks were [another bug](tasks-arguments-fill-the-leaders-memory.md). Jobs that are on record already are loaded as they are.

**Test.** `tests/cases/tenants/short-arguments-fill-the-leaders-memory.py`.

**Cost.** A tenant can queue fewer jobs that have very many arguments.
