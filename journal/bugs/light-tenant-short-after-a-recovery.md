# A light tenant got half its share after a recovery

**How it showed.** A fault campaign missed P4 by 17%. For ten seconds the lightest tenant had half of its share, while the others' threads were moved again and again. Six campaigns at once beside a build missed twice more, by 13 and 16%.

**Found by.** A developer, in a run of the project's own scenarios or campaigns.

**Cause.** There were four.

- A new job, and every job after a change of leader, is taken to want a CPU for each thread until it has been measured. A coupled job that is being moved is not measured. The guess made the planner move it, so the guess could last for ever.
- What such a job leaves unused goes to the other tenants. But light tenants have ceilings, which were set from their targets, so all of it went to the heavy ones. The same happened beside any job that wanted CPU and could not use it.
- In time that P4 leaves out, a lag could fall and not rise, so noise soon erased it. On a crowded machine the same tenant then got ahead again after every fault, and its errors added up.
- A new leader cut an inherited lag down to the bound for the tenant's share, which is nothing while its threads have no node.

**Fix.** Moves keep a guess for three seconds at most. Ceilings rise with what the heavy contenders get beyond their targets. Lags stand still in time that is left out, and no payment is asked for then. An inherited lag brings its bound with it.

**Test.** `moves_do_not_keep_up_the_first_guess_at_a_jobs_demand`, `a_light_tenant_has_its_part_of_what_a_stalled_job_leaves`, `a_lag_stands_still_in_time_that_is_left_out` and `an_inherited_lag_outlasts_a_moment_in_which_no_thread_has_a_node`. `cargo xtask test` runs the campaign's seed, 2700233414, and no longer excuses it.

**Cost.** A tenant that is owed CPU waits for it until no node is silent and no thread is being restored.

**What is left.** With three times as many busy processes as cores, one campaign in six still missed, by 16%, in a window of which only 18 s were judged.
Of 19 that ran five to eight at once on 16 cores, one missed, by 10.1%. Where the kernel keeps a heavy tenant from its rate, the others are held back only once they are a second or two ahead, and that is a tenth of so short a window.
