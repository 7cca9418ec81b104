# A later job ignored fetched tasks

**How it showed.** An array was fetched task by task, and one result was removed. A job after the array still read that.

**Found by.** An independent test.

**Cause.** Fetching a task noted nothing, so the array's changes were laid over the folder.

**Fix.** Each task's fetch is noted. Submitting a later job counts the array as fetched wherever all the tasks that changed something have been. Checking at each fetch would list the array once for each task.

**Test.** `changes/later-job-ignores-fetched-tasks.py`.

**Cost.** One listing of the array at that submission. An array that is fetched in part is still shown whole.
