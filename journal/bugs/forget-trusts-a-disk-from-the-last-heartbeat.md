# `forget` trusts a disk that was rolled back to just after its last heartbeat

**How it showed.** Every machine lost power. One holder came back with its disk as it had been 1.5 s earlier, when the leader last heard from it. `forget` took the other without `--force`, and the checkpoints of that time went with it.

**Found by.** The author of the check, who recorded it as a limit.

**Cause.** The leader judges a disk by the last position of its journal that it has heard.

**Fix.** None: this bug is open. Without the forgotten node, every disk is just as it would be if the power had failed 1.5 s sooner and nothing had been rolled back. So no check can refuse the one and accept the other. Two ways round that were weighed:

- Refuse both. Then every blackout that costs a machine needs `--force`, which also skips the checks that do catch old, corrupt and missing copies. This was built, by vouching for no disk after a restart. The case then passed, but in `forget-after-a-power-cut.py` a whole disk was refused, and its job waited for good. So it was dropped.
- Have the catalog record each holder's position before a write is confirmed. That puts a commit in the way of every checkpoint and logged answer, and stops them during a failover. It was not built.

It takes a rolled-back disk and a machine that is given up at the same time, which is past the fault model.

**Test.** `tests/cases/control/forget-trusts-a-disk-from-the-last-heartbeat.py`, which is expected to fail.

**Cost.** None.
