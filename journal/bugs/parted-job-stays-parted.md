# A coupled job that had been parted was never brought together

**How it showed.** On the model, three ranks were parted for a spike of 3 s. Their tenant was 13% short from then on (`cargo xtask random 7062 --fit 24,16 --whole-cores`).

**Found by.** Random loads on the model.

**Cause.** Time in which all ranks wait for a link is not demand, so the tenant seemed to have all that it wanted.

**Fix.** [The search](../redress.md) counts that time as lacking, if the job would fit on one node and waits for under two thirds of its time. It can move all of a job's ranks in one step.

**Test.** `a_coupled_job_that_waits_for_links_is_brought_together`, in `crates/scheduler/tests/fluid/redress.rs`. It was not shown on real processes.

**Cost.** Under contention, such a job may be moved once for nothing if it was waiting for something else.
