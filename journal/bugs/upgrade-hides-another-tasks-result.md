# An array that spanned the upgrade hid another task's result

**How it showed.** An array that 0.3.0 had admitted reran two tasks of a removed array. Task 0's only result became `.tidewater-result.before-JOB`, with status 0.

**Found by.** An independent test.

**Cause.** A replaced file is hidden once a second task does not want its name. That was read from the files which the second task moves, and an older array moves none.

**Fix.** A task's plan also lists the files whose names it wants and leaves.

**Test.** `tests/cases/upgrade/upgrade-hides-another-tasks-result.py`.

**Cost.** None.
