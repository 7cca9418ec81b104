# A restarted etcd member sometimes took eight seconds to vote again

**How it showed.** `audit/lose_each_head` pauses one member five seconds after it has restarted another. Once there was then no quorum, the API was silent, and every node's lease lapsed.

**Found by.** CI. Its members' logs were not kept, so that this was that run's cause is inferred.

**Cause.** A member that returns is removed and added again at once. Raft drops a change of members that reaches the leader before it has finished applying the last, and etcd sends no reply. The supervisor waited out its six seconds, and began again. A promotion could be dropped in the same way.

**Fix.** Every change of members is proposed again while it has no reply, after 300 ms and then twice as long each time.

**Test.** The unit tests of `member/change.rs`, and `audit/lose_each_head`, unchanged. No way was found to make real etcd drop a change at will. Members were killed and restarted in a loop on a crowded machine, with both builds side by side: before, 5 of 152 took over 7 s to vote. After, the slowest of 320 took 3.4 s, and 16 changes were proposed again.

**Cost.** A slow change can leave a refused copy in etcd's log.
