# A restarted etcd member stayed out while the leader's disk was slow

**How it showed.** With syncs of half a second on etcd's leader, a restarted member never started its etcd, and logged that the others had no leader. They took writes all the while.

**Found by.** An independent test.

**Cause.** The supervisor believed in a quorum only if a read was answered within 400 ms, and such a read waits for the leader's sync. Each round began a new read.
From reading, the four requests by which it then enrols shared one deadline of 6 s, and began again from the first.

**Fix.** The first read stays open from round to round, beside each round's own. Its answer may be old, which is safe: the member gives up its log only after a write has committed without it.
Each request of the enrolment has its own 6 s.

**Cost.** None was measured. A member that waits for a quorum sends a second read, and warns once that it is still waiting for etcd.

**What is left.** An independent test saw the new learner's etcd end with "error validating peerURLs" in 4 runs of 13, and the enrolment begin again. It had been given a list of members without itself.
Coming back took 11 to 30 s, and once over 40. Waiting until the voters list the new member is left to try.

**Test.** `tests/cases/record/slow-etcd-member-keeps-a-restarted-one-out.py` always failed before, and still does in some runs, so it is still expected to fail.
A version that waited 120 s for the vote hid that race, and was dropped. No test shows the shared deadline alone.
