# Restored logs passed for memory that a worker took unasked

**How it showed.** Sixty small ranks with logs of 3 MiB, under a quota of 48 MiB, lost their worker once. Their node then killed each new one, until the job failed.

**Found by.** An independent test.

**Cause.** A replay holds its log in its worker, and a capture copies it. Nobody is charged for that, and the node's check of the worker made no allowance for it.

**Fix.** The node counts the logs and records that it hands to a worker, and allows three times that. Records count because a checkpoint or a move in mid-replay carries the rest of the log.
The allowance lasts while the thread stays, since a log's memory is freed only when all of it is read, and only the worker knows when that is.

**Options.** Charging logs to the quota would refuse replays. The worker's own count would be its word. Reading logs from the node piece by piece would end the need, but checkpoints in mid-replay rely on holding them.

**Test.** `tests/cases/mail/restored-logs-pass-for-memory-taken-unasked.py`.

**Cost.** A worker that has been taken over can hold that much more. So one tenant's allowance is at most a quarter of a node, and counts for nothing on a node that holds a quarter more than it declares.
An honest tenant whose logs take more than that and its quota together can still be killed. Holders keep the logs of threads that recover alone to a sixteenth of their memory.
