# A backup that was restored at new addresses never got a leader

**How it showed.** The head with the best log rebuilt etcd, and each joiner exited, since it was handed that head's old address.

**Found by.** An independent test. Reading showed the same for a member that resumes at a new address: the third then takes it for a stranger, and never joins.

**Cause.** etcd keeps a member's peer URL in its data, and ignores the flag once it has data.

**Fix.** Every voter compares its URL in etcd with its flags, and updates it. One that rebuilds does so before it invites the others.

**Test.** `tests/cases/upkeep/restore-at-a-new-address-never-starts.py` and `heads-move-with-their-disks.py`.

**Cost.** One more question at each start. If neither of the two members that resume can reach the other, they wait 15 s before the rebuild.
