# A rerun published two of its files under one name

**How it showed.** A task wrote `log` and `log.task-1`. When it was run again, both went to `log.task-1.task-1`, and it succeeded.

**Found by.** An independent tester of the clients.

**Cause.** Each file added suffixes until it found a name that was free or its task's, so two could arrive at the same.

**Fix.** Files whose names differ only by suffixes take turns at the further names. A set of claimed names would not do, since a new leader skips the files that are published, and would not know theirs.

**Test.** `tests/cases/clients/rerun-publishes-two-files-under-one-name.py`.

**Cost.** Such names can get more suffixes than they need.
