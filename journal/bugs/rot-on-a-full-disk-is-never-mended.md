# Rot on a full disk was never mended

**How it showed.** One chunk rotted on a disk that was down to its reserve. It stayed rotten, and `health --wait` waited.

**Found by.** An independent tester of the stores and the operator's tools.

**Cause.** A repair asked for room for each chunk, even if it would be written over its own slot.

**Fix.** It asks only for the slots that have holes.

**Test.** `tests/cases/operator/rot-on-a-full-disk-is-never-mended.py`.

**Cost.** One `lseek` for each chunk that is repaired.
