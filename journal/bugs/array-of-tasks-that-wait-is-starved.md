# An array of tasks that wait was starved

**How it showed.** Tasks that wait 0.7 s and compute 0.1 s ran two at a time on two CPUs, and their tenant got a quarter of its share.

**Found by.** An independent tester of the queue.

**Cause.** A task counted as a whole CPU for its first second, unless recent ones had computed for under 50 ms.

**Fix.** It counts for the part of that second which recent tasks would have spent computing, down to an eighth. CPU time does not depend on contention, so more tasks cannot make each look smaller, as a ratio to their running time would. Beside a busy rival on a crowded machine, the two tenants went from 0.24 and 0.99 CPUs to 0.73 and 0.75.

**Test.** `tests/cases/shares/array-of-tasks-that-wait-is-starved.py`.

**Cost.** Up to eight short tasks that only compute run on each CPU at once, and hold memory meanwhile.
