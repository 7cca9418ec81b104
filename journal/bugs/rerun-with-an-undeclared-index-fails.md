# A Snakemake rule could not replace its own undeclared index

**How it showed.** A second run of a rule with `samtools index {output}` failed, since the `.bai` was there.

**Found by.** An independent tester of scientific programs.

**Cause.** Only declared files could be replaced.

**Fix.** The profile records which undeclared files each step made. While they are unchanged, its next run gets them as inputs, and may replace them. Replacing them unseen was rejected, since a tool may have meant to append.

**Test.** `tests/cases/clients/rerun-with-an-undeclared-index-fails.py`.

**Cost.** A rerun uploads those files. One that a local run or 8d25f939 made has no record, and must be removed once.
