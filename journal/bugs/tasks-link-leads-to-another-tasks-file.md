# A task's link leads to another task's file

**How it showed.** `latest.task-1/x` is task 0's file.

**Found by.** An independent tester of the client's fixes.

**Cause.** The link leads to a folder in which the tasks' files were merged and renamed.

**Fix.** None yet.

**Test.** `tests/cases/clients/tasks-link-leads-to-another-tasks-file.py`, which is expected to fail.
