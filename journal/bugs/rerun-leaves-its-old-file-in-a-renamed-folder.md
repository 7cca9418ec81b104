# A rerun left its old file in a renamed folder

**How it showed.** `a.task-2/b` kept the old result, and the new one was `a.task-2/b.task-2`.

**Found by.** An independent tester of the stores.

**Cause.** A task looked for its earlier file only with a suffix on the last part of its name.

**Fix.** If its name clashes within its array, it also looks with a suffix on each folder.

**Test.** `tests/cases/connectors/rerun-leaves-its-old-file-in-a-renamed-folder.py`.

**Cost.** One more call for each folder of such a name.
