# A thread that was moved without a pause hardly ran

**How it showed.** A client moved a large thread again as soon as each move had returned. On a crowded machine the audit's `hot_heap` once missed its limit of 90 s for that. In the case below, the thread ran for 2% of the time.

**Found by.** An independent audit.

**Cause.** A thread could leave as soon as its pages had arrived. If copying ahead did not pay, it was stopped again at once, having done nothing but wait.

**Fix.** A thread that has arrived gets a *respite* (`node::moves::respite`): it runs for as long as its move stopped it, waits for pages included, before any other move begins. So it is stopped for about half of the time at most.
A worker can draw a move out, so a respite ends after 30 s.

**Test.** `tests/cases/state/thread-is-moved-without-a-pause.py`.

**Cost.** A move, a drain or an order of the planner that comes just after a move waits for the respite. That is some milliseconds for a small thread. Moves in a row take up to twice as long. No format changed.
