# A worker that could not start was held against its job

**How it showed.** One tenant's small jobs used up the nodes' process ids. Another tenant's next job failed within seconds, with the advice that its program writes over memory.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A worker that could not be spawned, or could not start its runners, counted as one that had died, and 25 deaths fail a job.

**Fix.** The node gives such threads back with `Op::Unstarted`, which is not counted, and reports for five seconds that it is unfit for that job (`node::unfit`). Meanwhile it refuses the job's moves, the planner places the job elsewhere, and `jobs` gives the reason if there is nowhere else.

**Test.** `tests/cases/security/process-ids-run-out.py`.

**Cost.** A job may wait five seconds longer than the shortage lasts. There is a new op, a new field in a node's report, and a new flag in the page that a node shares with a worker.
