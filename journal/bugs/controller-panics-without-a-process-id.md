# A controller crashed when it could not start a kernel thread

**How it showed.** With its limit on processes lowered for a few seconds, a controller panicked at its next plan: "OS can't spawn worker thread".

**Found by.** An independent test.

**Cause.** Tokio panics if the kernel refuses a thread for blocking work and the runtime has no other. A controller keeps its spare threads [for only 100 ms](leader-keeps-spare-threads.md).

**Fix.** As on a node, each of its three runtimes keeps one such thread, so the work waits in Tokio's queue. An empty task every 2 s starts a thread for that queue once the kernel allows it.

**Cost.** Three kernel threads that sleep, and three short-lived ones every 2 s. No plan is made while the shortage lasts. A controller that starts during one still fails, at times with a panic.

**New with the fix.** An independent test found that such a leader keeps its term for some 25 s, and that a drain meanwhile blames a lack of room (`leader-without-process-ids-fails-a-drain.py`).
A crash had let another controller take over at once. The fix was kept, since jobs are still submitted and restored, and a cluster with one controller stays up.

**Not fixed.** A worker still takes a process id for each CPU of its node (`few-small-jobs-take-all-process-ids.py`). It cannot start runners as it needs them, since its sandbox forbids new threads,
and a job's threads can spawn more at any time. A cap at the tenant's quota of threads would pass that case, but help only tenants with small quotas. Neither was tried.

**Test.** `tests/cases/guards/controller-panics-without-a-process-id.py`.
