# A cancelled job waited for room that its own stopped threads held

**How it showed.** A job filled its cluster, and a node died for good. The lost ranks had no room, so the job was cancelled for its files. It never ended.
Before [the timer was removed](files-given-up-on-a-timer.md), it ended after two minutes without those files.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A thread that had delivered kept its memory until its job ended, and the job could not end until the lost ranks had been restored in that memory.

**Fix.** A thread frees its memory once it has stopped and handed over its files. Its node also drops what it had set aside for a replay or a request.

**Test.** `tests/cases/programs/cancel-has-no-room.py`.

**Cost.** None.
