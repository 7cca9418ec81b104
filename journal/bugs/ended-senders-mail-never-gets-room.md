# An exited sender's mail neither made way nor got room

**How it showed.** Five ranks sent their results and exited, and rank 0's allocation was refused in a half-empty cluster. If such a sender's node died and no other had room, the job hung with no reason.

**Found by.** An independent tester of the queue.

**Cause.** Exited threads were left out of reports, moves and suspensions. A lost thread could not displace its own job's threads, and no thread could while a node was away.

**Fix.** Nodes report exited threads' mail. For a request that waits, the leader has it unloaded, and it is restored where there is room. Lost threads take turns with their job's others, and a node that is away delays that by one turn only.

**Test.** `tests/cases/history/ended-senders-mail-never-gets-room.py`, `tests/cases/history/ended-senders-fail-the-gatherers-allocation.py`.

**Cost.** Unloading counts as a recovery in the metrics, and reads the mail from a disk again.
