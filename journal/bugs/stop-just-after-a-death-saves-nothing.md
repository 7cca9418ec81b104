# A stopping node counted on one that had just died

**How it showed.** One node of three died, and the others got SIGTERM before it was listed as down. The idle one exited at once as drained. The last had no second machine for a checkpoint, so its thread lost all its work.

**Found by.** An independent test.

**Cause.** A drained node took the directory's word for which machines stay, and that is a lease old.

**Fix.** It leaves only once two of those machines have answered it, or the only one has. Otherwise it stays as a holder until they answer or are down (`control/last_save.rs`). It asks eight at a time and stops at the second answer, so a large cluster costs no more.

**What failed.** At first any answer to a ping counted. An independent test then lost the same work on four nodes, in 3 tries of 6: two idle ones were stopping, their rosters lagged, and each counted on the other. A stopping node now does not answer that question.

**Tests.** `tests/cases/moves/stop-just-after-a-death-saves-nothing.py` and `stopping-nodes-count-on-each-other.py`.

**Cost.** A drained node that is cut off from the other nodes, but not from the leader, stays until its `--drain-timeout`.
