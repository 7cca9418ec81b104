# Every port on which a thread had sent to itself stayed in its mailbox

**How it showed.** A thread that used three million ports, one after another, outgrew its node and was killed until its job failed.

**Cause.** A stream was dropped only once its sender had exited.

**Fix.** A thread's stream to itself has no numbers to remember, so it is dropped whenever it is empty.

**Test.** `tests/cases/mail/many-ports.py`.

**Still open.** Streams between two living threads are still kept, and are charged to nobody (`tests/cases/mail/ports-between-threads.py`).

**Cost.** One more allocation for each message that a thread sends itself. No format changed.
