# A false exit held up every tenant's quota, and blocked a drain

**How it showed.** A worker said that a child had exited, and kept it running. The node took checkpoints of it without end, waiting for one that showed the exit, and
would not move it. Meanwhile it told the leader that the child's quota was about to be free, so a recall never ended, and no other tenant's could begin.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Nothing compared the exit with the captures that followed it, and one recall ran at a time for all tenants.

**Fix.** A worker is killed if it captures a living thread after it has reported that thread's exit. Recalls of one tenant's quota now run apart from
every other's, since a worker can also delay one by taking its time over a move. A recall that makes room in a full cluster still concerns all tenants, and can wait for one deadline.

**Tests.** `tests/cases/security/recall-never-ends.py`, which now drains the node too, `a_false_exit_is_found_out_by_the_next_checkpoint`, and
`a_tenant_that_is_slow_to_free_quota_holds_up_no_other_tenants_answer`.

**Cost.** None.
