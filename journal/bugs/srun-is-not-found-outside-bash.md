# `srun` was not found in a batch script for `sh`

**How it showed.** `srun seq 3 | sort` printed "not found" under `#!/bin/sh`, and the job succeeded.

**Found by.** An independent test.

**Cause.** `srun` is a function that only Bash takes from its environment.

**Fix.** `run` refuses a batch script that names `srun`, unless its interpreter is Bash or a link to it.

**Test.** `srun_is_refused_where_it_would_not_be_found`.

**Cost.** Such a script is refused even if it would never have called `srun`.
