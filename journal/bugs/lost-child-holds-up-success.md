# A finished job waited for ever for a child that it did not need

**How it showed.** An idle child had no files, and both nodes with its checkpoint died. Its parent exited, and the job did not end. The same could happen if no
node had room for the child. This came with [the fix for unjoined children](unjoined-children-lose-their-results.md).

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A success waited without limit for every child that had a checkpoint, in case that held output.

**Fix.** A success gives up on lost children after the same 10 s as a failure does, if no files are left, and `run` and `wait` say so.
The lines that such a child printed before its last message [are stored already](lost-child-loses-its-last-lines.md). Children that were not lost are still waited for.

**Tests.** `tests/cases/programs/lost-child-holds-up-success.py` and `a_success_gives_up_only_on_the_output_of_a_child_that_is_lost`.

**Cost.** None.
