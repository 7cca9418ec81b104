# A job's success waited for a second machine that it did not need

**How it showed.** A job left a child with a file, and only one machine of two was up. Its ranks exited, and it never ended. This came with [the fix for lost children's files](lost-child-delivers-older-files.md).

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A success waited without limit for a new checkpoint of every such child.

**Fix.** It takes none if the last one has the files as they stand. And it waits without limit only for changes that the child has sent or printed since. For others it waits 10 s, as a cancel does.

A child that has spoken of files which no checkpoint has still waits, and the job says why. That is deliberate. A stopped thread cannot replay, so without that checkpoint a crash in the delivery would fail a job
that was right, although every disk came back. `cancel` takes the files without waiting.

**Test.** `tests/cases/programs/success-waits-for-a-second-machine.py`.

**Cost.** None beyond that of [the fix that it came with](files-older-than-the-last-line.md).
