# A rerun left its old file in a renamed folder

**How it showed.** `a.task-2/b` kept the old result, and the new one was `a.task-2/b.task-2`.

**Found by.** An independent tester of the stores.

**Cause.** A task looked for its earlier file only with a suffix on the last part of its name.

**Fix.** It also looks with a suffix on each folder. At first it did so only if its name clashed within its array, which a second tester got round. That now holds only in S3.

**Test.** `tests/cases/connectors/rerun-leaves-its-old-file-in-a-renamed-folder.py`, and `rerun-leaves-a-stale-result-beside-an-empty-folder.py` beside it.

**Cost.** One more call for each folder in the name of a task's file.
