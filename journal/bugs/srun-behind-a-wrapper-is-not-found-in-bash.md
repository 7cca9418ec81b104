# `srun` behind another command is not found

**How it showed.** `timeout 600 srun seq 3 | sort > out` gave an empty result and status 0, with only the shell's complaint on standard error. So did `nohup`, `xargs` and a sourced file. No release has `srun`.

**Found by.** An independent test.

**Cause.** `srun` is a function of Bash, which no other program can execute, and it is set only if the script's own text names it.

**Fix.** None yet, and none was tried. It would have to be a program on the job's `PATH`.

**Test.** `tests/cases/wide/srun-behind-a-wrapper-is-not-found-in-bash.py`, which is expected to fail.
