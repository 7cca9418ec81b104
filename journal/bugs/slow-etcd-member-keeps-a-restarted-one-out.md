# A restarted etcd member stayed out while the leader's disk was slow

**How it showed.** With syncs of half a second on etcd's leader, a restarted member never started its etcd, and logged that the others had no leader. They took writes all the while.

**Found by.** An independent test.

**Cause.** The supervisor believed in a quorum only if a read was answered within 400 ms, and such a read waits for the leader's sync. Each round began a new read.
From reading, the four requests by which it then enrols shared one deadline of 6 s, and began again from the first.

**Fix.** The first read stays open from round to round, beside each round's own. Its answer may be old, which is safe: the member gives up its log only after a write has committed without it.
Each request of the enrolment has its own 6 s.

**Cost.** None was measured. A member that waits for a quorum sends a second read, and warns once that it is still waiting for etcd.

**Test.** `tests/cases/record/slow-etcd-member-keeps-a-restarted-one-out.py`. It also passed with syncs of 0.75 and 1.5 s. No test shows the shared deadline alone.
Simply waiting 120 s for the vote, in place of 40 s, was wrong: the old code passed that once. So the case gives the member 30 s to start its etcd, and then 120 s to vote.
