# A task that was run again replaced another's result

**How it showed.** Of four tasks that wrote `result.txt`, one was run again, and the folder ended with three results.

**Found by.** An independent tester of the stores.

**Cause.** The plain name went to the first task of each array to succeed.

**Fix.** A task's file bears its index, as metadata or an extended attribute. A task keeps a name that its index has, and passes over one that another has. A suffix on every task's files was rejected, since names that do not clash must stay plain.

**Test.** In `tests/cases`: `clients/rerun-of-a-failed-task-replaces-anothers-result.py`, `clients/reruns-keep-each-tasks-name.py`.

**Cost.** One or two more calls for each file of a task. Files that 8d25f939 published bear no index, and credentials that may only write cannot see one.
