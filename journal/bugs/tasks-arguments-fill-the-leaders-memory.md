# An array's arguments filled the leader's memory

**How it showed.** 100 running tasks of one array with 85,000 short arguments took 471 MiB in the leader. Their tenant was charged for 5 MiB. A large cluster runs thousands of tasks at once.

**Found by.** The author of [the fix for queued jobs](short-arguments-fill-the-leaders-memory.md), who recorded it as a limit.

**Cause.** Each running task had a copy of its array's arguments, variables and list of inputs, only so that it could add its index to the variables.

**Fix.** Tasks share their array's three lists. The worker adds `TIDEWATER_INDEX`, in the same place as before, so a replay sees the same stack.

**Test.** `tests/cases/tenants/tasks-arguments-fill-the-leaders-memory.py`.

**Cost.** None. No format changed.
