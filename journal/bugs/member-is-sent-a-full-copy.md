# An etcd member that was sent a full file never finished joining

**How it showed.** `control/defragmentations-take-turns` twice found the cluster unhealthy for 90 s on a crowded machine.

**Found by.** CI. The members' logs were not kept, so that this was the cause of those runs is inferred.

**Cause.** A promoted member makes one write through itself, and began to tend its quota only afterwards. If its copy was past the quota, that write was refused for ever.

**Fix.** It tends its quota from its promotion on.

**Test.** `tests/cases/control/member-is-sent-a-full-copy.py`.

**Cost.** None.
