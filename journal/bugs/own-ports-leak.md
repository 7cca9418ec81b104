# Every port on which a thread had sent to itself stayed in its mailbox

**How it showed.** A thread that used three million ports, one after another, outgrew its node and was killed until its job failed.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A stream was dropped only once its sender had exited.

**Fix.** A thread's stream to itself has no numbers to remember, so it is dropped whenever it is empty.

**Test.** `tests/cases/mail/many-ports.py`.

**Streams between two threads** must keep their numbers while both live, since either may be rolled back. They were charged to nobody. Now each end beyond
a thread's first 512 counts for 640 bytes of its mail, so the node makes room for it and the quota bounds it (`tests/cases/mail/ports-between-threads.py`).

**Cost.** One more allocation for each message that a thread sends itself. No format changed.
