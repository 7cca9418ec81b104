# A cancel waited for checkpoints that kept failing

**How it showed.** A thread was too large for its holders' disks, and kept printing. After one `cancel`, nine checkpoints failed and the job had not ended.

**Found by.** An independent tester.

**Cause.** [A fix](slow-checkpoint-costs-a-cancel-its-files.md) waits for a checkpoint unless the thread's last write has failed. But small writes to its log still succeeded.

**Fix.** The node waits for [at most three tries](retried-checkpoint-costs-a-cancel-its-files.md).

**Test.** `tests/cases/promises/cancel-waits-for-a-checkpoint-that-cannot-fit.py`.

**Cost.** None.
