# An allocation was refused while the move that made room for it was under way

**How it showed.** A thread outgrew its node, and its move to a larger one took 84 s. After 60 s its allocation was refused, and the job died.

**Found by.** An independent tester.

**Cause.** The node gave up a minute after the request was made, unless a node or the controller had been away. That minute included slow moves, and any wait for quota.

**Fix.** The node counts only the time in which the thread waits for room while none of the planner's moves is leaving the node. A move pauses the count and does not reset it, so a request that can never be met is still refused.

**Test.** `tests/cases/promises/slow-move-fails-an-allocation.py`.

**Cost.** Such a refusal comes later by the time that moves take meanwhile.
