# A task's empty folder raced with another's file

**How it showed.** Tasks that ended together left a file and an empty folder of one name. One failed, with `Is a directory`.

**Found by.** An independent tester of the stores.

**Cause.** An empty folder took no claim on its name.

**Fix.** It takes one. A task that is refused also chooses its name again, and fails only if that is the same, which covers the folders on a path.

**Test.** `tests/cases/connectors/empty-folder-races-with-a-tasks-file.py`.

**Cost.** One more call for each empty folder.
