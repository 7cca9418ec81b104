# `--overwrite` left an earlier job's file stale

**How it showed.** Fetching a chain's second job advised `--overwrite`, which then exited with 0 and replaced nothing.

**Found by.** An independent test.

**Cause.** A job whose changes were partly withheld was skipped as applied, and the flag was never passed on.

**Fix.** A fetch of the later job notes the paths at which it found something in an earlier one's way. With `--overwrite`, its next fetch applies just those files again, unless they have arrived since.

**Test.** `tests/cases/changes/overwrite-leaves-an-earlier-jobs-file-stale.py`.

**Cost.** A first fetch with `--overwrite` still exits with 125 for such a file, and the second replaces it. A renamed file, a link and a file in `.git` need a fetch of the earlier job itself.

**Options.** Applying all of it again would undo the user's edits of results that did arrive.

**What failed.** The first fix tried again every path that was not noted as done. That destroyed an edit of a result whose fetch had noted nothing, as a single task's does (`overwrite-undoes-an-edit-of-a-fetched-task.py`), and was reverted.

The second also replaced a file whose rename had been withheld, as after `mv table table.old; echo new > table`, with status 0. An independent test showed that (`overwrite-in-a-chain-hides-a-withheld-rename.py`). A path from which the job renamed a file is now never noted, so there the old bug remains.
