# `health` counted volumes that had been deleted

**How it showed.** A running node's `volumes` folder was deleted. `health` was content for up to a minute, and the copies could never be made there again.

**Found by.** A review of the rule for whether a machine may go.

**Cause.** Only the round of garbage collection missed the files, and nothing made the folder anew.

**Fix.** The disk's probe lists the folder every 5 s, and makes it if need be. It also counts a deleted store of checkpoints as a failing disk.

**Test.** `tests/cases/files/health-overlooks-deleted-volumes.py`.

**Cost.** One listing every 5 s. Within those seconds `health` can still be wrong.
