# A batch script's `TMPDIR` held its user's files

**How it showed.** A closing `rm -rf $TMPDIR/*` deleted a project that lay in `/tmp`, with status 0.

**Found by.** An independent test.

**Cause.** `TMPDIR` was `/tmp`, where a job sees the names of its user's `/tmp`.

**Fix.** Each view gets the empty folder `/tmp/tidewater-tmpdir`, which is always scratch, and that is `TMPDIR`. Listings leave it out while it is empty. Hiding all of the user's `/tmp` was the other option, but projects lie there.

**Test.** `changes/slurm-scripts-tmpdir-is-not-its-own.py`.

**Cost.** Whatever a user has at that path is hidden, unless it holds the working folder. If the user's `/tmp` is a link, `TMPDIR` is still `/tmp`.
