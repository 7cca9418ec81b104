# Nodes that were all stopped at once saved nothing

**How it showed.** After SIGTERM to every node, or to one that heard no controller, all work since the last checkpoints was lost.

**Found by.** The authors of the drain on SIGTERM, who recorded it as a limit.

**Cause.** A node with nowhere to drain to exited at once.

**Fix.** It checkpoints each of its threads. The leader keeps all the stopping nodes up until each has done so, since they are one another's holders. A node gives up on checkpoints that have no two disks, or that have not begun in 2 s. Without a controller it uses the 2 s for which it waited anyway.

**Test.** `tests/cases/fleet/whole-fleet-stops-and-saves-nothing.py`.

**Cost.** A whole cluster takes about half a second longer to stop, plus the time to write its threads, up to `--drain-timeout`.
