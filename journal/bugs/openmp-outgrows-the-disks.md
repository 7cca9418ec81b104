# OpenMP waited for ever for a checkpoint that it did not need

**How it showed.** Two pthreads only computed, in a thread that was too large for the nodes' disks. The job stopped after its first time slice, though it had finished before [long turns were preempted](spin-that-counts.md).

**Found by.** An independent tester.

**Cause.** A preemption waited for its checkpoint with no way back.

**Fix.** A preemption is called off if its checkpoint is overdue, and the fibre keeps its turn. It waits for two seconds, or for twice as long as the last one did, so a slow checkpoint is waited for in the end.
The next slice is ten times that wait. So an outage no longer sets the next slice to ten times its own length.

The capture of a preemption that was called off may still be restored. So a preemption that goes ahead is logged after its checkpoint is safe, and a restore from that capture switches fibres only if the log has that entry,
or has no answer at all. One that is called off logs nothing, so a replay from an earlier checkpoint need not find that moment (`ThreadIo::try_preempt`).

**Test.** `tests/cases/programs/openmp-outgrows-the-disks.py`, and `a_restore_from_a_preemption_does_what_the_first_run_did`.

**Cost.** The log changed. A thread that cannot be saved is held up for two seconds, and then by the rule above for at most a sixth of its time. A pthread that really needs a preemption still gets none until a checkpoint
can be taken. After a long outage it may wait for about twice that long again. Those figures were not measured.

**What failed later.** Letting an overdue preemption go ahead unsaved was built. `tests/cases/programs/unsaved-rank-is-never-preempted.py` then finished in 5 s. But when this bug's own program lost its node after printing, its replay strayed and the job failed, where it now succeeds. So it was undone.
