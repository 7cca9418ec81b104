# No room was made on a node for unborn threads

**How it showed.** With over half the cluster free, a heavier tenant's `--reserve 320MiB` waited for as long as a borrower ran.

**Found by.** An independent tester of the queue.

**Cause.** Unborn threads were found room in the pool, but never on a node.

**Fix.** They are housed as suspended threads are. Ranks are housed all together, and other threads in part.

**Test.** `tests/cases/queue/owner-that-reserves-waits-behind-a-borrower.py`.

**Cost.** Threads are sometimes suspended, and resumed elsewhere, to let a job start.
