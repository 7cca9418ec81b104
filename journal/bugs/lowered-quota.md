# A lowered quota never bound a running job

**How it showed.** After `tenant set --max-memory 16MiB`, a job that freed and allocated 200 MiB was granted it every time.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** What a thread freed stayed in its node's purse, and was spent again without the controller. Only a shortfall recalled it, and the job was never short.

**Fix.** For as long as a tenant holds more than its quota, every heartbeat recalls what its nodes have to spare, threads as well as memory. It is also
[pressed](freed-memory-is-needed-again.md), so a thread that has freed memory gives up its peak before it may ask again. Nothing that is in use is taken away, and a restore
still gets what its thread had.

**Tests.** `tests/cases/security/lowered-quota.py`, and `a_tenant_past_a_lowered_quota_keeps_nothing_that_it_does_not_use`.

**Cost.** The new quota binds from a node's next heartbeat. `Advice` has a new field.
