# A later job's `--overwrite` hides a withheld rename

**How it showed.** One job ran `mv table table.old`, the next wrote `table`, and the user had edited it meanwhile. The first `fetch` withheld both. With the `--overwrite` that it advised, `table` was replaced, no `table.old` was made, and the status was 0. No release had this.

**Found by.** An independent test.

**Cause.** `Destination::fetch` skips an earlier job that has been applied once, though its rename was withheld. `note_blocked` keeps only that job's own files off the path.

**Fix.** None yet, and none was tried. The record of a fetch would have to keep withheld renames for every later job of the chain.

**Test.** `tests/cases/changes/later-jobs-overwrite-hides-a-withheld-rename.py`, which is expected to fail.
