# A partly suspended ring crawls

**How it showed.** Twelve ranks in lockstep, of which some were on disk, did 36 rounds in 90 s. With room they do 600 in 15 s.

**Found by.** A review of the documents' limits.

**Cause.** Mail passes only between threads that are both in memory, so each round takes several turns.

**Fix.** Threads that only wait for others on disk count as no use to their tenant, so the whole job gets [turns](../memory-turns.md).

**Test.** `tests/cases/memory/partly-suspended-ring-crawls.py`.

**Cost.** The owner is on disk during those turns. Between them the ring still crawls.
