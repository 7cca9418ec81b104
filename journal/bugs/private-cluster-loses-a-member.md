# `run` waited for ever if a member of its private cluster died

**How it showed.** With no cluster configured, the node that `run` had started was killed. `run` told the user to start it again, which only `run` knew how to do. Without its controller it gave up after ten minutes.

**Found by.** A later independent audit.

**Cause.** `dev` starts dead members again, and `run` did not.

**Fix.** A thread of `run` now does so (`private_cluster.rs`).

**Test.** `tests/cases/promises/private-cluster-loses-a-member.py`.

**Cost.** None.
