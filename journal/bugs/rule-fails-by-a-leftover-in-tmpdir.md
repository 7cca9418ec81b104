# A leftover in `TMPDIR` failed a Snakemake rule

**How it showed.** `sort -o $TMPDIR/x` got `EACCES` if a local run had left that file.

**Found by.** An independent tester of the client's fixes.

**Cause.** The word was expanded with this machine's `TMPDIR`, so the file became an input.

**Fix.** The scratch variables name nothing in that expansion.

**Test.** `tests/cases/clients/rule-fails-by-a-leftover-in-tmpdir.py`.

**Cost.** None.
