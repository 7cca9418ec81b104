# A notice in a long call failed the replay

**How it showed.** A copy over a file that had been mapped gave a notice. After a crash the job failed for having made other calls.

**Found by.** An independent tester of large files.

**Cause.** A notice was written when its call first blocked. A replay has the answers at hand and blocks elsewhere, so the write lay elsewhere in its log.

**Fix.** Notices are held until the step that gave them is over (`Thread::step`). Only those of an exit and of a wait that never ends are written at once.

**Test.** `tests/cases/files/notice-during-a-copy-fails-the-replay.py`.

**Cost.** A notice comes as late as its call ends. Jobs that 8d25f939 admitted keep the old order, and so the bug.
