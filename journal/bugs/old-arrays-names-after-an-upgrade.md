# An older array's clashing names, after an upgrade (open)

**How it showed.** Three arrays of 0.3.0 that published across the upgrade ended with status 0. One left a stale result of its first run in sight, one hid task 0's own `sum.task-1`, and one put a task's file aside as a stranger's.

**Found by.** An independent test.

**Cause.** 0.3.0 chose each name by the marks that it found in the store. For its arrays, `ArrayNames` infers those names from the order of the tasks, which is right only for a first run with plain clashes.

**Options, none of them built.** Hiding a task's other name for older arrays too would mend only a rerun that is wholly after the upgrade, and would hide another task's file of that name. A sound fix reads the marks of the tasks that have published, and plans from where their files are.

**Tests.** The three marked cases in `tests/cases/upgrade` that the known issues name.
