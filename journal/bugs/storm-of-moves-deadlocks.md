# A storm of moves deadlocked a node

**How it showed.** Two nodes with 540 small jobs, which shared an input, were drained onto a new node. Nothing moved. The new node stayed up with 2,050 kernel threads, and another tenant took no checkpoint.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Every order opened a lane at once, and each lane took a thread of the pool for blocking work at both ends. The lanes filled the pool and waited for the input, whose writing needed that pool. So did checkpoints, appends and restores.

**Fix.** Lanes have kernel threads of their own. The dispatcher opens at most 48, and at most 16 to one node, and further batches wait in the order in which they were made. A batch whose threads are all busy gives up its lanes. A destination serves at most 64 lanes and turns the rest away, which calls those moves off until they are ordered again.

**Test.** `tests/cases/scale/storm-of-moves-deadlocks.py`, and the last three tests of `protocol::dispatch`.

**Cost.** In a storm a move may wait for a lane behind older moves, whichever tenant's they are. No format changed.
