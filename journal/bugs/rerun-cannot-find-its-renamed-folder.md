# A rerun failed if its folder had been renamed

**How it showed.** Task 0 published a file `a`, and task 1 `a/b`, which became `a.task-1/b`. Run again, task 1 failed with "Not a directory".

**Found by.** An independent tester of the clients.

**Cause.** Across runs, only the last part of a name was ever set apart.

**Fix.** The node that resolves a name says which part is blocked, and that part gets the suffix. So does a file whose name another job's folder has.

**Test.** `tests/cases/clients/rerun-cannot-find-its-renamed-folder.py`.

**Cost.** None.
