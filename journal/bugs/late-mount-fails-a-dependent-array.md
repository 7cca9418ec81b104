# A dependent job believed bare mount points

**How it showed.** With the folder unmounted on all nodes for a few seconds, every task failed with "does not exist".

**Found by.** An independent tester of the connectors.

**Cause.** Nothing said what had been mounted at submission.

**Fix.** The mounts around the inputs are recorded then. A later listing counts only if some node has each of them, before and after.

**Test.** `tests/cases/connectors/late-mount-fails-a-dependent-array.py`.

**Cost.** If such a mount is removed for good, the job waits and says so until it is cancelled.
