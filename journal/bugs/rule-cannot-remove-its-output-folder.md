# A job could not remove an input folder

**How it showed.** A Snakemake rule that began with `rm -rf OUTDIR` failed.

**Found by.** An independent tester of scientific programs.

**Cause.** The profile ships a folder that the command names, and only an input's files could be removed.

**Fix.** An empty input folder below `/job` is hidden, as a removed file is.

**Test.** `tests/cases/clients/rule-cannot-remove-its-output-folder.py`.

**Cost.** None.
