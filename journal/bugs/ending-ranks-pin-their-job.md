# A job whose ranks ended one by one could not be moved

**How it showed.** In the load 62008 of `random-farms`, on real processes, a job's last thread had half of a node for about 12 s, though it was due all of one. For some of that time other nodes stood idle. Its tenant was 20% short over a minute.

**Found by.** A developer, by reading, after that run.

**Cause.** The planner does not move the threads of a job whose threads keep ending, and keeps no room for them, because it can place their successors instead. It counted ranks that ended too, though they have no successors.

**Fix.** Only children count.

**Test.** `ranks_that_end_do_not_keep_the_others_from_moving`. In one more run, its `fair_error` was 0.019.

**Cost.** The last ranks of a job that is about to end may be moved for nothing. That was not measured.
