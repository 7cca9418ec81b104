# Checkpoints stretched a time limit

**How it showed.** Four ranks that took checkpoints in a loop ran for 69 s with `--time 5s`. [A fix](hung-disk-uses-up-a-time-limit.md) had caused that.

**Found by.** An independent tester of that fix.

**Cause.** Any wait for a checkpoint, however short, excused the whole time between two reports.

**Fix.** Only one that has lasted two seconds does.

**Test.** `tests/cases/queue/checkpoints-stretch-a-time-limit.py`.

**Cost.** Those two seconds count when a disk hangs.
