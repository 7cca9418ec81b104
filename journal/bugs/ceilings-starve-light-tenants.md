# Light tenants were held back beside a tenant that did not use its share

**How it showed.** A fault campaign (seed 1124729098) missed P4 by 19.2%. The heavy tenant had too much, and both lighter ones too little. Other seeds missed in the same way, by up to 22%.

**Found by.** A developer, in a run of the project's own scenarios or campaigns.

**Cause.** A job that talks is often taken to want far more CPU than it then uses, as when it starts or after a change of leader. Its tenant then contends, every other share shrinks, and what it leaves goes to the others. Two things went wrong then.

- The ceilings of light tenants rise with what the large contenders are served over their targets. But the tenant that left its CPU unused was one of those, and what it lacked cancelled what the others gained.
  So the ceilings stayed low, and the heavy tenant took everything. On the model, tenants of weights 1 and 4 had 0.06 and 2.94 CPUs.
- All the other tenants ran into debt to it, until each debt was cut off at its bound. They then looked alike, whatever each had been served. A light tenant that was three seconds behind was recorded as being ahead, so it was never repaid.

**Fix.** Only contenders that are served more than their targets count towards the ceilings. When a debt is cut off at its bound, the other debtors are forgiven as many seconds of their shares, so the differences between them last.

**Test.** `a_light_tenant_has_its_part_though_the_stalled_job_wants_more_than_its_share` and `debtors_are_told_apart_beside_a_tenant_that_does_not_use_its_share`.

These are the worst errors of campaigns of 1.5 minutes, with fixed and new seeds, on 16 cores. Only the last two rows ran side by side, so only they had the same load.

| build | campaigns at once | runs | median | worst | missed |
|---|---|---|---|---|---|
| before | 4 or 5, at times beside a build | 16 | 4.2% | 22.0% | 2 |
| after | 4 or 5, at times beside a build | 19 | 3.2% | 9.4% | 0 |
| after | 5, with workers queueing for cores most of the time | 15 | 6.7% | 15.3% | 3 |
| before | 8 to 13, beside a build in half | 8 | 14.3% | 18.3% | 6 |
| after | the same | 8 | 9.7% | 19.5% | 3 |

In the second row, seven runs had the seed 1124729098, and were 1.5 to 3.5% out.

**Cost.** A tenant that is owed CPU may be repaid less by its lesser debtors, once another is at its bound. On the model, 46 of 120 random loads miss P4 where 47 did, and the median load has 5% more moves.

**What is left.** A campaign with the new seed 2799800749 has since missed by 10.3%, alone on a quiet machine. The heavy tenant had 6.2 CPU seconds of the 6.7 that it was due, and its threads were the last to come back after many nodes were lost. That miss was not traced further.
The planner's accounts were traced in these runs, and the misses that remain have three other causes. A campaign judges as little as 20 s of a minute, so an error of two seconds is a miss.

- A lag that was run up in time which the campaign leaves out is repaid in time that it judges. The planner leaves out only silent nodes and restores, and so not all that the campaign does.
- The reverse happens too. While a node is silent, there is no leader, or some other tenant's thread is restored, no lag is kept, though the threads that are judged may all be running.
- On a full machine the kernel, and not the weights, divides the CPU. A light tenant then stays a second or two ahead, since a lag changes its weight by a factor of three at most.
