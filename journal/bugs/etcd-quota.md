# Once etcd had reached its quota, the cluster was down for good

**How it showed.** An independent audit lowered etcd's quota, and submitted and cancelled jobs with long arguments. etcd raised its alarm and refused all writes. No controller could lead again,
even after every head was restarted, although the catalog itself was tiny. About ten tenants, each within its 128 MiB of the catalog, would have reached the real quota of 2 GiB.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Only a leader compacted, and leading takes a write. Nothing shrank etcd's file or cleared the alarm, and nothing bounded the catalog as a whole.

**Fix.** Each supervisor looks for the alarm every second. It then compacts, shrinks its member's file and clears the alarm (`member::quota`), during a rebuild too.
The quota is 8 GiB. Once all tenants' jobs and uploads together take 1 GiB of the catalog, only tenants that have under 1 MiB may add more.

**Tests.** `tests/cases/control/etcd-quota-is-for-ever.py`, and a unit test of the bound in `controller::state::storage`. The full size was not tried.

**Cost.** Nobody leads for a few seconds when the quota is reached. etcd's file may grow to 8 GiB. Eight tenants that fill their parts leave the others 1 MiB each, which is about 2,000 jobs on record.
