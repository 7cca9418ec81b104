# A steward kept up a node that could not reach the leader

**How it showed.** A node in a cell lost its link to the leader alone. It stayed `up` and was given new threads, but could fetch no program and deliver no file. Those jobs stood still with no reason.

**Found by.** An independent tester of partitions.

**Cause.** Its steward went on renewing its lease, and some calls go only to the leader.

**Fix.** A node whose direct calls have found no leader for a whole lease leaves its steward. Only the leader can send it back. So it loses its lease as a node outside a cell would, and counts towards the leader's giving way.

**Test.** `tests/cases/control/cell-node-cut-from-the-leader-swallows-jobs.py`.

**Cost.** Threads on that node which needed no such call are restored elsewhere too.
