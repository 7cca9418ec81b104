# A blackout just after rot in one etcd member lost confirmed writes

**How it showed.** One member's record of the leader rotted, so it refused writes that the others applied. Every head lost power before it had noticed. That member had as long a log as any, so the cluster was rebuilt from
its database, without those writes.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A member learnt that it had missed a write only by comparing itself with the others, and a member that rebuilds runs alone.

**Fix.** Each conditional write now has a *witness*: a second test, on other bytes of the database, that implies the condition on a sound member. A term's writes are witnessed by the beat, which now has a value of each term's own.
A takeover is witnessed by the version and the value of the beat that it replaces. A member that refuses a write although the witness holds puts `tidewater/misjudged` in the same transaction. So its database cannot lack the write
without having that key, and nothing is rebuilt from a database that has it. The next best log is used, which has every confirmed write. If most members have the key, as after somebody has deleted `tidewater/leader` by hand, it is removed.

**Tests.** `a_blackout_just_after_rot_loses_no_confirmed_write` and `a_blackout_just_after_a_missed_takeover_loses_no_confirmed_write`.

**Not covered.** Rot that makes a member *accept* a fallen leader's write must turn a revision into exactly that leader's. The true leader's next beat, 100 ms later, gives it away.

**Cost.** About 130 bytes more in each write to etcd. A beat's value has 32 bytes where it had 16, and etcd has one new key.
