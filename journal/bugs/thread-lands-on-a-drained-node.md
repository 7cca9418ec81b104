# A thread landed on a node after `drain` had returned

**How it showed.** A move was ordered just before its destination was drained, and began late. `drain` returned, the thread arrived, and it went back to its checkpoint when the node was stopped.

**Found by.** An independent tester.

**Cause.** A drain waits for the moves that the directory has on record, and the directory went on recording new ones to that node.

**Fix.** An intent to move to a draining node is recorded as an abort.

**Test.** `tests/cases/state/thread-lands-on-a-drained-node.py`.

**Cost.** None.
