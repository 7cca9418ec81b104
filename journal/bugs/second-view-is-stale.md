# A second shared view of a file went stale

**How it showed.** A program mapped part of a file for writing and then all of it for reading. The second view showed none of the stores.

**Found by.** An independent tester of ordinary programs.

**Cause.** A shared mapping is the file's own block, which cannot move while it is mapped. A view that needed addresses before that block, or after it where a temporary block had landed, became a copy.

**Fix.** The first mapping gathers the file from its start into one block, and keeps the addresses for the rest of the file. Where a view must still be a copy, any call that could make it differ from the file fails with `ETXTBSY` and a notice.

**Test.** `tests/cases/programs/second-memmap-is-stale-without-a-notice.py`, `tests/cases/files/second-view-of-a-large-file-is-stale.py`, `tests/cases/programs/copied-view-never-goes-stale.py`, `tests/cases/programs/calls-answer-as-on-linux.py`.

**Cost.** A mapped file takes addresses for its whole length, up to the thread's memory. They are not charged.

**Not done.** Two addresses for one page would end the copies, and let each view have its own protection. But checkpoints and moves track private, anonymous pages, which cannot be mapped twice.
