# Tasks that grew by small steps hung

**How it showed.** Of 24 tasks under a quota, one or two were never answered. They showed no reason, their time counted, and the others waited for them. 8d25f939 refused them memory.

**Found by.** An independent tester of the queue.

**Cause.** All requests that a node first made in one sync shared one record. One that waited for quota kept voiding the recall on which another's refusal had to rest.

**Fix.** Requests are told apart by job too, and by whether they can be done without.

**Test.** `tests/cases/queue/tasks-that-grow-by-small-steps-hang.py`.

**Cost.** None.
