# A crash rolls back a healthy rank

**How it showed.** One of two MPI ranks lost its node, and the other was restored too, though no `--recovery` was given. The answer is right.

**Found by.** A review of the documents' limits.

**Cause.** A tightly coupled job [changes to recovering as a whole](../job-recovery.md), so that its messages wait for no log.

**Fix.** This bug is open. None was built. `--recovery thread` prevents it, at the price that the linked entry gives.

**Test.** `tests/cases/fleet/crash-rolls-back-a-healthy-rank.py`, which is expected to fail.

**Cost.** None.
