# One task that passed the storage limit ended its whole array

**How it showed.** One task wrote too large a file. All running tasks ended with 125 and lost their files, and the queued ones were cancelled.

**Found by.** An independent tester of the queue.

**Cause.** An array has one output, and the refusal of a batch of it was applied to the array.

**Fix.** Room is reserved for each task's part of a batch, the smallest first. Only those that do not fit fail.

**Test.** `tests/cases/queue/one-task-past-the-storage-limit-ends-its-array.py`.

**Cost.** A batch with a refused part is framed twice.
