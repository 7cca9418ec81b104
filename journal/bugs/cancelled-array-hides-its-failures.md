# A cancelled array hid its failures

**How it showed.** Task 0 failed with 7, and the array was then cancelled. `wait` gave 130 and named no failure.

**Found by.** An independent tester of the queue.

**Cause.** The array's end took the reason for which it was stopped, and did not look at its tasks.

**Fix.** The worst failure comes first. An array whose tasks all succeeded has succeeded, even if the cancel came while the last was being released.

**Test.** `tests/cases/queue/cancelled-array-hides-its-failures.py`.

**Cost.** None.
