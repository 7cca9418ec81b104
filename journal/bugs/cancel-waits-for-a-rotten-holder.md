# A cancel waits for a holder whose copy is corrupt

**How it showed.** One holder of a suspended rank was down, and the resumed rank's restore found the other's copy corrupt. A minute after `cancel` the job still ran, and `jobs` named no machine. 0.3.0 ends it.

**Found by.** An independent test.

**Cause.** `is_resumption_coming` takes a holder that has not restarted for one that can serve alone. The leader does not act on what the restore has found.

**Fix.** None yet, and none was tried. The wait came with [a fix](suspended-ranks-output-stays-hidden.md) that is kept, since without it one slow restore loses output, and this takes two faults and loses nothing.

**Test.** `tests/cases/record/cancel-waits-for-a-rotten-holder.py`, which is expected to fail.
