# A node forgot its quota, and a lone thread was owed more than any node had

**How it showed.** The random loads 31002 and 31009 missed P4 on real processes. A node whose quota was 0.77 CPUs would report up to 0.96 for some seconds, and lend CPU meanwhile, so the kernel stopped all its tenants alike. A tenant with one thread was owed two seconds of CPU all the time.

**Found by.** A developer, in a run of the project's own scenarios or campaigns.

**Cause.** A node dropped its belief in a quota if, in any one reading, its workers were starved while they used well under it. But half a second can hold both a burst that runs into the quota and a lull. Four more signs were then needed to believe in it again.

The planner took a thread to want as much as the largest node *offers*, though none delivered that. The difference came out of the other tenants' entitlements.

**Fix.** It takes two such readings in a row. A thread wants at most what the best node has been measured to deliver. Seed 31002 went from 12.5% out to 9.4%, in one run each.

**Test.** `one_reading_that_speaks_against_a_quota_does_not_lift_it` and `a_lone_thread_is_owed_no_more_than_the_best_node_delivers`.

**Cost.** A quota that was lowered, or never was one, is believed for half a second longer.

**What is left.** These were run with `cargo xtask bench random --fit 6,8`, with the disks in memory.

| seed | `fair_error` | why |
|---|---|---|
| 9102 | 0.07, 0.09 | One more run, on a disk that other programs used, had **0.27**. Its jobs of 0.37 s then lived 0.53 s and not 0.40, though their rate was never the limit. That was not traced. |
| 31005 | 0.20 | One tenant has the cluster nearly to itself, and its nodes' quotas come to 0.91 CPUs. In the worst minute its threads get 80% of that, and about 3% is idle. The nodes use the rest to checkpoint, restore and move them, so no division of the CPU can pass. |
| 31009 | 0.18, 0.21 | All twelve tenants are short. They get 88% of the capacity between them, and about 4% is idle. The nodes use the rest, and move 4.8 GiB. The worst tenant's jobs last a quarter of a second. |

On the model, 47 of the seeds 0 to 119 miss, where 50 did. In the two worst of the first 21, which are 9 and 20, a job in lockstep stands still for tens of seconds while one lost rank replays. Real nodes roll such a job back as a whole, which the model lacks.
