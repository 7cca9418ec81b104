# A receiver remembered every dropped clone of a sender

**How it showed.** A thread sent a million values, each through a clone that it dropped at once. It passed its cap of 8 MiB.

**Found by.** An independent tester.

**Cause.** The weight that had come back was kept as a set of binary digits, and the clones of one sender each set another.

**Fix.** It is kept as runs of digits (`sdk/src/weight.rs`).

**Test.** `tests/cases/mpi/dropped-clones-pile-up.py`, and unit tests beside the fix.

**Cost.** None is known.
