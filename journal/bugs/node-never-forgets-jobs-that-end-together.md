# A node never forgot jobs that ended together

**How it showed.** After 1,200 jobs had ended between two heartbeats, their node reported and ended them all again at every heartbeat.

**Found by.** An independent test.

**Cause.** A job's totals are reported once more after its end, and dropped when the node hears of the end again. It told that by its list of the last 1,024 ends, and each job was pushed out of the list before its turn came.

**Fix.** The totals themselves say that the job has ended.

**Test.** `tests/cases/limits/node-never-forgets-jobs-that-end-together.py`.

**Cost.** None.
