# A recovery needed memory that had been given to other threads

**How it showed.** Twelve ranks took turns at one buffer, within their quota, and each checkpointed while it had the buffer. After a crash the job waited for ever.
That came with [the fix for replays' peaks](replays-reserve-their-peaks.md). Smaller jobs ended, but held up to twice their quota on each node meanwhile. With no
quota, the same job hung when its checkpoints together were more than the cluster's memory.

**Found by.** A later independent audit.

**Cause.** Memory was free for others as soon as a thread had freed it, although a crash would take that thread back to when it had it. The threads' checkpoints
were of different moments, and nothing made them fit together. No rule for the recovery can mend that, short of swapping: threads may need one another in order to get past their peaks.

**Fix.** Such a set of checkpoints no longer comes about. A thread counts against the quota, and against the cluster's memory, for its *peak*: the most that it has held
since the checkpoint that it would go back to (`protocol::peak`, `node::peaks`). So all that a recovery can need has been granted already, and the overdraft is gone.

- The peak falls when a later checkpoint is confirmed, or committed if the job recovers as a whole, and when the thread's exit is recorded. It moves with the thread.
- A thread takes its own peak again without asking.
- Nodes tell the leader how much of their leases is only peaks. A request that would fit without them is told to wait, and the leader *presses* the tenants that have them.
  Their threads then take a checkpoint at once, and do not grow until they have. P2 allows that, since it only forbids going back further.
- A request that has waited in this way is refused only after a fresh recall, since a thread that is moving counts twice for a moment.

Nodes still stop at twice the quota, but only forged checkpoints get there.

**Tests.** In `tests/cases`: `security/checkpoints-pass-twice-the-quota.py`, `security/replays-overdraw.py`, `promises/replay-overdraws-quota.py`, and
`security/peaks-pass-the-cluster.py`, which has no quota, constant moves and both kinds of recovery. The peak and the ledger have unit tests.

Peaks that fit the cluster as a whole need not fit its nodes one by one, or the nodes that are left after a crash. Such a job waits for room, as it did before.

**Cost.** When a quota or the cluster is too full for both, memory passes from one thread to another only after a checkpoint, even with `--checkpoint-every never`. If no checkpoint can be
taken, the allocation waits. `tenant list` counts peaks. The protocols with workers (`Started`), between nodes (a release) and with controllers (`Advice::pressed`, and the
meaning of `Sync::transient`) changed.
