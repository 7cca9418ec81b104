# Nodes that were stopped in turn, or with no leader, saved nothing

**How it showed.** After a loop of `systemctl stop` over the nodes, a job repeated all its work since its last periodic checkpoint. So it did if only a follower was left of the heads.

**Found by.** Two independent testers.

**Cause.** The last node but one left with no new checkpoint, and the last had no second machine for one. A follower's reply kept a node from the save that it makes when all controllers are silent.

**Fix.** A node that would leave one machine alone asks that one to checkpoint its threads, and stays as their holder meanwhile. A node also saves once no leader has answered it for a second.

**Test.** `tests/cases/fleet/nodes-stopped-in-turn-save-nothing.py`.

**Cost.** The last stop but one takes as long as those checkpoints. Work between it and the last stop is still repeated.
