# The advised `--overwrite` does not finish a rename

**How it showed.** A job ran `mv next table`, and the user had edited `table`. The first `fetch` saved the file as `table.job-ID`. `fetch --overwrite` then did nothing, and exited with 0. No bytes were lost. No release had this.

**Found by.** An independent test.

**Cause.** `find_renamed` finds the file under the name beside, and takes the rename for done.

**Fix.** None yet, and none was tried.

**Test.** `tests/cases/changes/advised-overwrite-does-not-finish-a-rename.py`, which is expected to fail.
