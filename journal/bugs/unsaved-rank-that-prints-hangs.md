# A rank that could not be saved hung once it had printed 16 MB

**How it showed.** A rank that was too large for the disks printed between its messages, and stopped for good.

**Found by.** An independent tester of [the fix that caused it](crash-takes-a-stopped-ranks-last-line.md).

**Cause.** Its lines filled its log, which only a checkpoint empties, and its next send waited for room there.

**Fix.** Lines take at most half of the log. Past that, a message waits until they are stored, as a child's does.

**Test.** `tests/cases/promises/unsaved-rank-that-prints-hangs.py`.

**Cost.** Such a rank's mail stops while no controller leads, and it has half the room for answers.
