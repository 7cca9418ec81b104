# After a restore, the scrub of volumes stopped for good

**How it showed.** A restore left 300 volumes on a node that its catalog did not know. Rot in another volume was never mended.

**Found by.** An independent tester of the operator's tools.

**Cause.** The scrub asks about 256 volumes at a time, and moved on only past those that it read.

**Fix.** It moves on past all that it has asked about.

**Test.** `tests/cases/operator/restore-stops-the-scrub.py`.

**Cost.** None.
