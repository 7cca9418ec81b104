# A job waited for a dead disk without saying so

**How it showed.** The disk under a thread's second copy died while its node stayed up, and the owner then rebooted. The job waited without end. Every node was shown as up, and nothing pointed to the disk.

**Found by.** An independent tester.

**Cause.** A holder that has restarted is not believed alone, so the thread rightly waits for the other. But the leader named only holders that were down.

**Fix.** `jobs` names a holder whose disk [fails](health-overlooks-a-dead-disk.md) or hangs, and says what to do. The job goes on once the disk is mended, or its node is stopped and forgotten.
The disk is not written off unasked, since an error may pass and the other holder's disk may be old.

**Test.** `tests/cases/state/dead-disk-holds-up-a-restore.py`.

**Cost.** None.
