# A pipeline starved beside processes that compute

**How it showed.** `seq | md5sum` had not ended after 150 s beside two busy loops.

**Found by.** An independent tester of ordinary programs.

**Cause.** Fibres took turns in a ring. A turn of the pipeline moved 64 KiB, and those of the loops grew to minutes.

**Fix.** After a preemption, fibres that have not been preempted go first until they have had a slice's time, or one of them spins or yields. Each such decision is logged. A fibre that is woken in a call, or was cut short, no longer waits out a long turn.

**Test.** `tests/cases/programs/pipeline-starves-beside-two-computing-processes.py`.

**Cost.** An entry in the log for each turn in that time. Processes that compute and often write to a pipe keep short turns, and so take more checkpoints.
