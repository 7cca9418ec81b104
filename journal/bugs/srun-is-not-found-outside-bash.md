# `srun` was not found in a batch script for `sh`

**How it showed.** `srun seq 3 | sort` printed "not found" under `#!/bin/sh`, and the job succeeded.

**Found by.** An independent test.

**Cause.** `srun` is a function that only Bash takes from its environment.

**Fix.** `run` refuses a batch script in which each line that names `srun` begins with it, unless its interpreter is Bash or a link to it.

**What failed.** Refusing any mention. An independent test showed that this refused `if command -v srun`, messages and docstrings (`wide/script-that-only-names-srun-is-refused.py`).

**Test.** `srun_is_refused_where_it_would_not_be_found`.

**What is left.** A call in the middle of a line is still not found.
