# Fetching a task undid later changes

**How it showed.** After an array was fetched, `fetch ARRAY_0` undid a link, a mode and a folder that the user had put back.

**Found by.** An independent test.

**Cause.** A task's fetch did not read its array's record.

**Fix.** It now heeds that record.

**Test.** `tests/cases/changes/fetch-of-a-task-undoes-later-changes.py`.

**Cost.** Fetches of one array's tasks wait for each other. A task that is only ever fetched by itself still notes no path as done.

**Options.** Noting a task's paths as done for the array would keep the other tasks' changes from them.
