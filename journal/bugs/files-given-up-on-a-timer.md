# Saved files were given up on a timer

**How it showed.** A cancelled job lost its files when the controller was paused for two minutes, or a machine with the checkpoints took that long to boot.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The leader ended any stop that had stored nothing for 120 s by the plain clock.

**Fix.** No timer gives files up. The job says what it waits for, and `cancel --force` and `forget` are the ways out. The one timer that is left is for the
last output of a job that has no files, and it counts only time in which the leader was awake.

**Tests.** `tests/cases/promises/slow-machine-costs-saved-files.py` and `the_leaders_own_pause_is_not_held_against_a_job`.

**Cost.** A job whose files cannot come keeps its quota until a person ends it.
