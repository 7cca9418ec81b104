# Mail and a heap used the same reserve

**How it showed.** A rank sent 80 MiB out of its reserve of 200, and was then granted 190 more. Its tenant had passed its quota.

**Found by.** A developer, by reading, and an independent tester of the queue.

**Cause.** A thread grew within its reserve for nothing, whatever mail had borrowed of that.

**Fix.** A request that needs what is lent waits for the mail to be received, as any near the quota does. Otherwise its price includes that mail, for which the room is then charged.

**A sibling.** A message was judged too large for any node by its thread's reserve, and not by what the thread used.

**Still so.** A loan outlasts a lender that exits or moves, until its mail has gone.

**Test.** In `tests/cases/queue`: `reserve-is-spent-twice.py`, `large-reserve-refuses-a-message.py` and `read-mail-gives-a-reserve-back.py`.

**Cost.** Such a request can wait five seconds.
