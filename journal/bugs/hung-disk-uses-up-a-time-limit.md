# A hung disk used up a time limit

**How it showed.** A job of 4 s with `--time 15s` ended with 124, after 20 s in `checkpoint()`.

**Found by.** An independent tester of every promise.

**Cause.** The leader knew only of writes that had failed, and of none that was outstanding.

**Fix.** Nodes report that a thread waits for its checkpoint, and only CPU time counts meanwhile. A wait for a log or for output still counts until the write fails.

**Test.** `tests/cases/operator/hung-disk-uses-up-a-time-limit.py`.

**Cost.** A field in the heartbeat.
