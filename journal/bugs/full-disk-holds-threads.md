# A node with a full disk held threads for ever

**How it showed.** A node could not store a job's program or input. Threads that were placed there stayed `starting`, and one that was sent there stayed `moving` and took no more checkpoints. No reason was shown. Elsewhere, an ended job's cached input kept another tenant's checkpoint off the disk for half an hour.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The node tried to store the file for ever, and told nobody. Cached files were removed only by age.

**Fix.** When a file, a checkpoint or a log cannot be written, the node first removes the cached files that no job uses. If a file still cannot be stored, the node is unfit for the jobs that need it, as when [a worker cannot start](worker-that-cannot-start.md): it declines their moves, gives their threads back, and says why.

**Test.** `state/full-disk-wedges-moves.py`, `control/input-does-not-fit-a-node.py` and `security/cached-inputs-fill-the-disk.py` in `tests/cases`.

**Cost.** The planner may try such a node again every five seconds, and the node then fetches as much of the file as fits. No further format changed.
