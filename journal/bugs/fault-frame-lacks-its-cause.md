# A fault's frame lacked its cause

**How it showed.** A write barrier took its own fault for a crash.

**Found by.** An independent tester of ordinary programs.

**Cause.** `REG_TRAPNO` and `REG_ERR` were 0.

**Fix.** They are the processor's, less the bit for a present page, which would differ in a replay. A frame that does not fit its alternate stack now ends the process, as on Linux.

**Test.** `tests/cases/programs/fault-frame-lacks-its-cause.py`.

**Cost.** None.
