# Moves that no leader could record kept stopping nodes from saving

**How it showed.** Two heads of three died, and all the nodes got SIGTERM. Four ranks of six had no last checkpoint, though the nodes waited 15 s.

**Found by.** CI, in `fleet/nodes-stopped-in-turn-save-nothing.py`, which had passed three whole runs. With 35% of its cores taken it failed once in 24 runs.

**Cause.** The head that was left was the leader, as it is in one run of three. It leads for 6 s more, and its orders go out with heartbeats, which wait for no commit. If it planned between two nodes' notices, it ordered threads off the first. Each then waited for its intent to be recorded, and a thread that is leaving is not checkpointed. Calling the move off did not help, since only a settled thread was.

**Wrong guess.** That the 2 s which a node gives to silent controllers had run out on a busy host. The logs showed that every node had stayed for its whole `--drain-timeout`.

**Fix.** A stopping node that has no leader calls off the moves whose intent is unrecorded. Such a thread was never released, so no other copy can have run, and it is saved at its old epoch to its present holders, as its log is during a move.

| option | verdict |
|---|---|
| The leader orders no moves for a drain that is not committed. | It leaves the moves that it orders for shares. |
| A stopping node begins no move until a leader has answered it. | It leaves those that began before the signal. |
| Call off recorded moves too. | Every election would then restart a drain's long moves. |

**Test.** `tests/cases/fleet/doomed-leaders-moves-save-nothing.py` leaves the leader alone, and signals one node 2 s before the others. It failed 4 runs of 4 without the fix. The first case is unchanged.

**What is left.** A move that was recorded goes on, and its thread lands where it cannot be saved until a leader has settled it.
