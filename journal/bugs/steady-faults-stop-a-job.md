# Under steady faults a job kept none of its work

**How it showed.** An MPI job had one of its nodes restarted after every 12 s of running, and stayed at about the same step through eight such turns. A lone thread did the same.

**Found by.** An independent audit.

**Cause.** The checkpoint after a restore is taken at once, so it saves what the last one had. The next came 42 to 60 s later.

**Options.** A checkpoint at the end of the replay does nothing for a thread with no log, and never comes if faults are quicker than the replay. Halving the period after each fruitless rollback needs a stored count, and three faults before it helps here.

**Fix.** After a restore the interval is the time since that restore, from 1 s up to the job's period (`protocol::checkpoint_interval`). It moves with the thread. About half of the work between two faults is kept, at any rate of faults that leaves time for a few checkpoints.
The MPI job then ended after three restarts. With `--checkpoint-every never` nothing changes.

**Tests.** `steady-faults-stop-a-coupled-job.py` and `steady-faults-stop-a-thread.py` in `tests/cases/state`.

**Cost.** About seven more checkpoints for each restore, of changed pages only and in the background. A thread whose first takes 4 s has about four more.
