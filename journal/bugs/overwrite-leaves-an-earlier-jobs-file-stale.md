# `--overwrite` left an earlier job's file stale

**How it showed.** Fetching a chain's second job advised `--overwrite`, which then exited with 0 and replaced nothing.

**Found by.** An independent test.

**Cause.** A job whose changes were partly withheld was skipped as applied, and the flag was never passed on.

**Fix.** With `--overwrite`, an earlier job is tried again where it was withheld after the later one's submission. Paths that have had its change are left alone.

**Test.** `tests/cases/changes/overwrite-leaves-an-earlier-jobs-file-stale.py`.

**Cost.** None.

**Options.** Applying all of it again would undo the user's edits of results that did arrive.

**Reverted.** An independent test found that this fix destroyed an edit of a result whose fetch had noted nothing as done, as a single task's does (`overwrite-undoes-an-edit-of-a-fetched-task.py`). So the bug is open again, and its case is expected to fail.
