# A replay's overdraft let a cheat hold more than before

**How it showed.** A review of [the fix for replays' peaks](replays-reserve-their-peaks.md) found that one worker could hold four times its tenant's quota,
where the bound had been a little over two. Without any forgery, a node charged 151 MiB under a quota of 64.

**Found by.** A review of an earlier fix.

**Cause.** The warden had stopped looking at charges. Restores could take them to twice the quota, what the node had leased before could be granted on top
of that, and the worker could take another quota unasked. A node that had yet to hear of the quota also let in any number of moved threads.

**Fix.** A grant waits while it would take the tenant past twice its quota on the node. The warden kills a worker whose heaps and excess together pass two
and a quarter times the quota, which restores and grants alone never reach. `SECURITY.md` has its earlier bound again.

**Tests.** `tests/cases/security/lease-adds-to-overdraft.py`, and `heaps_and_excess_together_stop_a_little_over_twice_the_quota`.

**Cost.** If overdrawn replays from several nodes are all moved to a new one at once, their worker may be killed, and they are restored again. No format changed.
