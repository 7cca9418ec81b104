# A queued task was refused room for a message

**How it showed.** After restarts of the controller, a task that fitted alone failed for quota that its siblings held.

**Found by.** An independent tester of the queue.

**Cause.** By reading: the refusal of an earlier request, which could be done without, was taken for the answer to the message's own.

**Fix.** Only a refusal of the message's own request fails a job.

**Test.** `tests/cases/queue/queued-task-is-refused-after-a-new-leader.py`.

**Cost.** None. The test is a race, and is not made certain.
