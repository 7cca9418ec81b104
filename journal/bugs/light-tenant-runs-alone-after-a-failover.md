# A light tenant ran alone after a failover

**How it showed.** A fault campaign (seed 4078123984) missed P4 by 14.6%. Four nodes and the leader were lost within five seconds.
The lightest tenant then had a whole node for four seconds, while the others' threads were being restored.

**Cause.** The history does not hold the planner's state, so this was inferred from the timing, which began 1.5 s after the election.
A new leader presumes that a small job is coupled, and took that for a fact after 1.5 s, though the job had not run. Such a job is not
spread, so its tenant no longer kept its part of each node.

**Fix.** The presumption lasts until the job has run. Ranks that have no node also count towards being spread.

**Test.** `a_tenant_keeps_its_part_though_the_planner_has_never_seen_it_run`.

**A second cause.** A log of the planner's state showed a second way in: a restored thread's waits confirm the presumption, for three to five
seconds at a time. Ignoring waits during a restore was tried, and undone. Four campaigns with that were 5.1 to 10.3% out, and ten without it 1.5 to 9.8%.
The reading itself was wrong: a worker counted waits for its node too. It now counts only sends and receives.
