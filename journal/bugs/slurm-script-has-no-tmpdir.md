# A batch script had no TMPDIR

**How it showed.** `cd $TMPDIR` went home, and the script's result was empty, with status 0.

**Found by.** An independent test.

**Cause.** The user's `TMPDIR` was withheld since a job has its own, but nothing set one.

**Fix.** A script with directives gets `TMPDIR=/tmp`, as under Slurm. `--env` and `--export` override it. Passing on the user's would name a folder that is no scratch to the job.

**Test.** `wide/slurm-script-has-no-tmpdir.py`.

**Cost.** None.
