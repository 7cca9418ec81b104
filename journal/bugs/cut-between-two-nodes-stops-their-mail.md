# A cut between two nodes stops their mail

**How it showed.** Two ranks stood still for as long as their nodes could not reach each other, though both reached the leader and two idle nodes.

**Found by.** A review of the documents' limits.

**Cause.** Mail goes straight from node to node, and the planner knows of no cut between a pair.

**Fix.** This bug is open. None was built. It needs mail to take a detour, or a planner that keeps a job off pairs of nodes. Nothing is lost meanwhile.

**Test.** `tests/cases/control/cut-between-two-nodes-stops-their-mail.py`, which is expected to fail.

**Cost.** None.
