# A thread that could not be restored cost the others their files

**How it showed.** A crash took two ranks, and one strayed in its replay. The other was stopped in the middle of its own, and a file of which it had told was lost.

**Found by.** Its authors, by reading. It was later shown on real processes.

**Cause.** Such a failure stopped every thread at once, in case a replay needed the broken thread's mail.

**Fix.** The others catch up as after any failure. A replay says when it has to wait for another thread, and in such a job only that, or an obstacle to the checkpoint, ends the wait for it.

**Test.** `tests/cases/promises/broken-thread-costs-another-its-files.py`.

**Cost.** The job runs on for those replays and a checkpoint.

**What is left.** A replay that waits for a sound thread is given up too. A job that recovers as a whole, or whose store fails, is still stopped at once.
