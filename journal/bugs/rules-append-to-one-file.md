# A Snakemake rule that appended to an undeclared file failed

**How it showed.** `echo done >> notes.txt` was refused.

**Found by.** An independent tester of the clients.

**Cause.** The file was shipped as an input, which is read-only, and only declared files may be replaced.

**Fix.** A target of `>>` or `tee -a` becomes the job's own copy. The job reports its length, and the profile appends the rest to the local file, so rules that run at once lose no line.

**Test.** `tests/cases/clients/rules-append-to-one-file.py`. `rule-that-appends-wipes-a-file.py` no longer accepts a failure.

**Cost.** Lines arrive when the rule ends. A tool that appends by itself still fails its rule: `rules-tool-appends-to-an-undeclared-file.py` is expected to fail.
