# A private cluster's folder was left behind, and nobody was told where

**How it showed.** After a hangup or a second Ctrl-C, the folder with the job and its checkpoints stayed under a random name. After the second Ctrl-C, `run` said that the job might still be running, though its cluster had ended.

**Found by.** An independent tester.

**Cause.** The folder was named only when `run` ended with an error of its own.

**Fix.** `run` names the folder when it starts the cluster, which also covers a kill or a loss of power. A second interrupt says how to reach the job. The folder is kept, since it has the only copy of the job.

**Test.** `tests/cases/promises/private-cluster-is-left-unnamed.py`.

**Cost.** None.
