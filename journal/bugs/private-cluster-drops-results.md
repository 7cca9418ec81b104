# `run` deleted its private cluster with the only copy of the results

**How it showed.** With no cluster configured, a job ran to its end and its files could not be written. `run` advised `tidewater fetch`, and removed the cluster.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The cluster's folder was temporary, and every way out of `run` removed it.

**Fix.** An output folder that can never be made is refused before the job starts. After any later error but a closed pipe, the cluster's folder is kept,
and `run` says how to start `dev` on it.

**Test.** `tests/cases/programs/private-cluster-drops-results.py`, which follows the advice.

**Cost.** The user must remove a folder that was kept.
