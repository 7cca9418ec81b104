# A delivery that 7a560f1 began was cut short after the upgrade

**How it showed.** A thread resumed from a checkpoint that 7a560f1 had taken in mid-delivery, after another copy had voided that delivery. `fetch` succeeded, with 4 of 64 MiB.

**Found by.** Its authors, by reading. It was later shown on real processes.

**Cause.** The controller's mark was past all that the thread sent, so it took everything for stored.

**Fix.** Such a thread begins its delivery again, if it still has the names of all its files. Any delivery that hears of a later one counts as lost.

**Test.** `tests/cases/upgrade/voided-delivery-of-0.1.0.py`.

**Cost.** A part of one file is sent twice.

A delivery that [has lost a name](voided-delivery-has-lost-a-name.md) was dealt with later.
