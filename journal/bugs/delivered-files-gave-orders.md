# Delivered files gave orders to git and to the shell

**How it showed.** `git status` in a fetched folder ran a job's command. Publishing replaced `.bashrc`.

**Found by.** An independent tester of tenants' isolation.

**Cause.** Git takes any folder with `HEAD`, `objects` and `refs` for a repository. Publishing took no folder for the user's own.

**Fix.** Both ways use one rule and one mark for a job's folders. A file `HEAD` is renamed everywhere, since the rest may come from another job. Zarr's four files are never renamed.

**Test.** In `tests/cases`: `tenants/fetched-folder-gives-orders-to-git.py`, `tenants/publishing-replaces-the-users-dot-files.py`, `clients/reruns-keep-each-tasks-name.py`.

**Cost.** One call for each folder that gets a dot file. A bare repository that a job has made needs its `_HEAD` renamed.
