# A job whose large file was lost still showed as a success

**How it showed.** `health` exited with 2 for the file, but `jobs` showed a success and `wait` exited with 0.

**Found by.** Independent testers of files and of the operator's tools.

**Cause.** A job's state went only by the controllers' copies of its output.

**Fix.** One function says what an ended job or task has lost, of its output or its volumes. `jobs`, `wait` and `--after` use it.

**Test.** `tests/cases/files/job-with-a-lost-file-shows-success.py` and `tests/cases/operator/lost-large-file-still-shows-as-succeeded.py`.

**Cost.** None.
