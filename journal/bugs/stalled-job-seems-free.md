# A coupled job that was held up was taken for a free one

**How it showed.** In one run of `shares/lone-thread-stalls-a-coupled-job.py`, five ranks of 450 MiB were moved where two would have done, and their tenant was 26% short.

**Found by.** That case, while the planner was being changed.

**Cause.** Two of the moves were by the rule that spreads free threads. By reading, ranks that take no steps are not seen to wait, so within seconds the job no longer counted as coupled.

**Fix.** While a job that was measured as coupled is stalled or being moved, that judgement changes over 20 s, and not 1.5.

**Test.** That case, which showed it in one run of four.

**Cost.** A job that really ceases to be coupled at such a time is noticed later.
