# A partly suspended ring crawls

**How it showed.** Twelve ranks in lockstep, of which some were on disk, did 36 rounds in 90 s. With room they do 600 in 15 s.

**Found by.** A review of the documents' limits.

**Cause.** Mail passes only between threads that are both in memory, so each round takes several turns.

**Fix.** This bug is open. None was built. Each round needs every rank's heap, so the disk would bound it even so.

**Test.** `tests/cases/memory/partly-suspended-ring-crawls.py`, which is expected to fail.

**Cost.** None.
