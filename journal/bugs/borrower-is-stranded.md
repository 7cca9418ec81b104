# A borrower was left on the nodes that it had shrunk to

**How it showed.** In an independent audit a borrower of 100 threads was pushed back to two nodes of seven. It stayed there for a minute after the owner had gone, with 1.0 of its 2.8 CPUs.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Its threads had waited for one another while they were set up, so it was [taken for a coupled job](pool-is-starved.md). The shrink counted as a pause of such a job, which
must then rest for 25 times as long. A resting job was not moved, whatever its tenant lacked.

**Fix.** A job does not rest while its tenant is short: when it has fallen a second behind, or no weights could give it nine tenths of its share. Moves are still priced as pauses.

**Tests.** `tests/cases/starved/borrower-is-stranded.py`, where it now gets 2.78 CPUs, and `a_job_in_lockstep_that_has_been_pushed_back_grows_again_without_a_rest`.

**Cost.** Moves may pause a coupled job for more than 4% of its time while its tenant is short. On the model's random loads they grew by 2%.
