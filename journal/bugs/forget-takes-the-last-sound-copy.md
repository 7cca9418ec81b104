# `forget` took the last sound copy of a checkpoint when the other was corrupt

**How it showed.** Both holders of a checkpoint died, and one came back with its copy corrupt. The job said that it waited for the other, and suggested `forget`. That was accepted without `--force`, and the job
failed. It would have finished when the node came back.

**Found by.** An independent tester.

**Cause.** The controller took a holder to have its copy if it had the same disk. Only the holder can tell that a copy is corrupt.

**Fix.** Before it forgets a node, the controller has the other holders that are up read back their newest checkpoints of the lost threads that the node held. It refuses if one is corrupt, or if a holder has not
answered in 15 s. A holder that is down cannot be asked, and still counts as having its copy.

**Test.** `tests/cases/control/forget-takes-the-last-sound-copy.py`.

**Cost.** `forget` waits for that reading, which was not measured. If it takes over 15 s, only `--force` gets past it. Nodes have one more request, `Verify`.
