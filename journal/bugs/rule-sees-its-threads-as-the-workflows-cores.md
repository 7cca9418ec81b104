# A Snakemake rule saw its own `threads` as `workflow.cores`

**How it showed.** A rule that joined `range(workflow.cores)` parts got only the first, and the workflow succeeded.

**Found by.** An independent test.

**Cause.** The plugin gave every job `--cores` of its `threads`, so that Snakemake would not lower those to the processors that the job sees. A job reads the Snakefile again, and so worked out other inputs.

**Fix.** A job gets the workflow's own `--cores`. Only if there is none does it get its `threads`, and then Snakemake refuses a Snakefile that reads `workflow.cores`.

**Test.** `tests/cases/clients/rule-sees-its-threads-as-the-workflows-cores.py`.

**Cost.** None.
