# A slow catalog made a stopping node call off all its moves

**How it showed.** While the controller's syncs took 0.8 s, a node that got SIGTERM tried to move its thread 42 times, and left with it at its `--drain-timeout`.

**Found by.** An independent test. The bug came with the fix for [a doomed leader's moves](doomed-leaders-moves-save-nothing.md), and was in no release.

**Cause.** The node took the leader for gone once a `Drain` had had no answer for 1 s. That answer waits for the catalog, as a move's intent does, so each move was called off just before it was recorded.

**Fix.** Moves are called off only on evidence that the leader is gone: a call has found none, or the lease is running low. A slow leader still renews leases, since heartbeats wait for no disk.

| option | verdict |
|---|---|
| A longer wait than 1 s. | Some disk is slower still, and a silent leader leaves only the lease's 3 s in which to save. |
| Only a failed call counts. | A call to a leader that has lost power fails after the lease has lapsed. |

**Test.** `tests/cases/record/slow-controller-disk-undoes-a-drain.py`.

**Cost.** A leader whose disk hangs renews leases too. An independent test showed that its unrecorded moves are then called off only when a call times out, after 15 s, so a node with a short `--drain-timeout`
leaves those threads unsaved, as in 0.3.0 (`record/hung-controller-disk-leaves-threads-unsaved.py`). With the default 80 s they were saved in 4 runs of 4. Calling moves off at half of the timeout is left to try.
A late answer still makes the node checkpoint the threads that are not moving.
