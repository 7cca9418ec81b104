# A FIFO was dropped with no notice

**How it showed.** `run mkfifo -- name` succeeded, and left nothing.

**Found by.** An independent test.

**Cause.** Delivery has no record for a FIFO, and passed over it.

**Fix.** From V4 on, a thread that exits names the first FIFO that it leaves outside scratch, and counts the others.

**Test.** `tests/cases/changes/fifo-is-dropped-without-a-notice.py`.

**Cost.** One more pass over the thread's names as it exits. A cancelled thread gives no notice, since no replay could repeat the line.

**Options.** To deliver it would need a new kind of change in `fetch`, and a later job cannot use a FIFO of its user anyway.
