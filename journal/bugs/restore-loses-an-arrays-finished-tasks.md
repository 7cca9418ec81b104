# A restore lost the files of an array's finished tasks

**How it showed.** Three heads were backed up in turn while an array ran. After the restore, `fetch` failed for a task that had ended before the backup began.

**Found by.** An independent tester of the operator's tools.

**Cause.** The newest catalog named more output than any archive had. A segment that lacked its end could not be read at all, and a task's files were listed only if the array's whole output could be.

**Fix.** What is left of a segment can be read, and the listing goes on past a loss and remembers it. A task fails only if output from its own lifetime is lost. `fetch` of the array copies the other tasks' files, and then fails.

**Test.** `tests/cases/operator/restore-loses-an-arrays-finished-tasks.py`.

**Cost.** Each read of such a segment first asks the other controllers for its end.
