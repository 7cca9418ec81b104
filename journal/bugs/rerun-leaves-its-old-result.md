# A task that was run again left its old result beside the new

**How it showed.** Rank 1's file was `result.task-2.thread-1` in one run and `result.task-2` in the next, so a later job counted it twice.

**Found by.** An independent tester of the connectors.

**Cause.** Two places made the suffix differently. And the first free name was taken, with no look for the task's older file.

**Fix.** The suffix always has the thread. A task first looks for its own file under the suffixed name and the plain one.

**Test.** `tests/cases/connectors/rerun-leaves-its-old-result.py`.

**Cost.** One or two more looks for each of a task's files. If another rank writes the file in the second run, its suffix still differs.
