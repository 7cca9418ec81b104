# A reserve could hold no mail, and outlived its thread

**How it showed.** With `--reserve`, a message of 30 MB failed tasks that used a quarter of what they held. A job that joined one child at a time stood still after two.

**Found by.** An independent tester of the queue.

**Cause.** The reserve was added to the thread's size at birth, so nobody could tell how much of it was in use.

**Fix.** A job records the reserved part. A thread asks its node before it grows into that, and always gets it. Mail that cannot wait, and has no other room, borrows the rest. An exited thread is charged without it.

**Test.** `tests/cases/queue/reserved-memory-cannot-hold-a-message.py`, `tests/cases/history/joined-children-keep-their-reserve.py`.

**Cost.** A thread with a reserve makes as many requests to its node as one without. If it grows into memory that mail has borrowed, its job passes its charge by that much until the mail is received.
