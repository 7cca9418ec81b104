# After one crash, replays reserved their peaks all at once

**How it showed.** Ranks that took turns at one large buffer deadlocked after a crash, or were killed for passing their quota until the job failed.
A rank whose later heap nearly filled its node had no room for an earlier message, and was moved for ever.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A restore reserved the highest charge anywhere in the thread's log, from its first instruction. Those peaks had never coincided. The
warden then took their sum for a lie.

**Fix.** A thread is restored with the charge that it was captured with, and its replay asks for each logged grant as it comes to it
(`Need::Regain`, `node::restore::replay`). It may wait, but is never refused.

- A fall of the charge is now logged too, so a restore knows what the thread held when it was lost. That much stays counted against the quota, so that
  nobody else takes it, and the thread starts only on a node where it will fit.
- Beyond that a replay asks for quota. The thread that holds it may be waiting for the replay, so after ten seconds the replay overdraws. What
  restored threads free goes back to the controller, and cannot be spent again.
- A request that is crowded out only by what replays hold for a while is told to wait, and is not refused.
- A node lets a tenant's threads come to twice its quota by restores, overdrafts and moves, and makes further ones wait. The warden no longer kills for
  charges within that bound.
- If replays have each taken part of a node and wait for the rest, the last gives way after twenty seconds.

**Tests.** In `tests/cases`: `mail/replays-deadlock.py`, `mail/replays-pass-quota.py`, `mail/replay-has-no-room.py`, `mail/replay-meets-a-live-peak.py`,
`mail/replay-is-moved.py` and `security/restore-past-quota.py`. The purse and the ledger have unit tests.

**Replaced in part.** An honest tenant still passed its quota while it recovered, and checkpoints that needed more than twice the quota waited for ever.
[A later fix](freed-memory-is-needed-again.md) did away with the overdraft. What is said here of a node's memory still holds.

**Cost.** During a recovery a tenant may hold up to twice its quota on a node.
A send after a large `free` waits for the log. A restore on a node that is new to the job waits for one heartbeat. The
log has a new entry, and the charge at the head of a record no longer includes the replay's. The protocols with workers (`Started`, `Regain`, `Replayed`), between
nodes (a release) and with controllers (`Sync::transient`) changed.
