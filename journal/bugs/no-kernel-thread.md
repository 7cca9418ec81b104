# A node that could not start a kernel thread went deaf, or wedged a move

**How it showed.** A node was short of process ids for a moment. It then stayed `up` and never heard another node again, or left a thread `moving` for good, or exited with all its tenants' threads.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** `spawn_blocking` panics if the kernel refuses a thread and the pool has none, and so does a scope's `spawn`. Tokio caught the panic and ended only that task, which nobody watched.

**Fix.** The pool always has one thread, so work waits in its queue until another can be started. Lanes, the link's probe and the look-up of host names return an error instead of panicking, which calls off the move or the attempt. Any panic that remains ends the node, as it does a controller, so that it is restarted. The node's unit in `deploy/` lifts `TasksMax`.

**Test.** `tests/cases/scale/node-goes-deaf.py` and `tests/cases/security/no-kernel-thread-wedges-a-move.py`.

**Cost.** Each node has one more kernel thread, and starts a brief one every second. A panic that used to end one task now costs that node's threads a rollback. No format changed.
