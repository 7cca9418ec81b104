# Stopping nodes left in the middle of a checkpoint

**How it showed.** One node of three died, and the others then got SIGTERM. They exited after 2 s, while a thread's checkpoint was crossing their link, so it lost all its work.

**Found by.** An independent test.

**Cause.** An append to the dead node had marked the thread as stuck, which only a finished write clears. A stuck thread's checkpoint did not count as being written, so that endless retries would not hold a node.

**Fix.** A retry counts once it has lasted half a second. Writes to holders that are gone, or that refuse, fail sooner.

**Options.** Clearing the mark when only an append has failed would miss a checkpoint whose first try went to the dead node.

**Test.** `tests/cases/moves/stopping-nodes-abandon-a-checkpoint.py`.

**Cost.** Checkpoints that fail slowly, again and again, hold a node until its `--drain-timeout`.
