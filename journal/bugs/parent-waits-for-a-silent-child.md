# A parent waited ten seconds for a child that had ended

**How it showed.** A parent that read each child's messages until its end stood still for 10 to 30 s for a child that sent none.

**Found by.** An independent tester of the core.

**Cause.** A receiver asks a new sender once whether it has ended. That question was dropped if the child had no entry in the directory yet.

**Fix.** The parent asks again when the child is recorded.

**Test.** `tests/cases/core/parent-waits-for-a-child-that-has-ended.py`.

**Cost.** One packet.
