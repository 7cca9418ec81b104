# `drain` and `move` hung on a rank that had finished

**How it showed.** In a job that recovers as a whole, some ranks had exited while rank 0 worked on. A drain of such a rank's node, or a move of the job, returned only when the whole job ended.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A rollback may revive such a rank, so its exit is not recorded and the controller waits for it to leave. Its node counted it as ended, and would not move it.

**Fix.** Such a rank moves like any other. The planner's orders take it only when no running rank is left to take.

**Test.** `tests/cases/promises/drain-waits-for-finished-rank.py`.

**Cost.** None. No format changed.

**A sibling.** A finished rank that had been moved or restored, and was then saved in a cut, still could not move. It offered to give up its first extent, which the directory never takes back, so its node asked again for ever and counted it as busy. The node no longer offers that extent. `tests/cases/promises/finished-rank-moves-after-a-cut.py` shows it.
