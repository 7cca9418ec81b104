#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""Machines may lose power and come back, a dead head is replaced by a machine of the same name, and then any one machine may be lost (PROMISES, OPERATIONS).

Trigger: the third head is given up for dead and replaced, and its name is pointed at the new machine. No flag changes. `health` is content. Then the old
machine's power comes back. Its supervisor removes the successor from etcd, the successor removes it in turn, and so on without end. The loss
of one of the other two heads then stops the cluster.

Cause: `Supervisor::enrol_as_learner` (crates/catalog/src/member/supervisor.rs) takes any member with its own URL for its former self, and removes it.
It asks `is_serving` only of members at other addresses, so the fix for a head that returns does not cover heads that go by names.

With CONTROL=1 the old machine stays off."""
from three_machines import (  # It must come first.
    add_machine,
    name_machines,
    three_machines,
)

# isort: split
from rig import until, verdict
from upkeep_rig import CONTROL, await_health

with three_machines() as cluster:
    await_health(cluster)
    cluster.kill("head2", "etcd2")
    new_machine = add_machine(4)
    name_machines(1, 2, 4)
    for name in "etcd2", "head2":
        cluster.commands[f"new-{name}"], cluster.wrappers[f"new-{name}"] = cluster.commands[name], new_machine
        cluster.start(f"new-{name}")
    await_health(cluster)

    def evictions():
        return cluster.log("new-etcd2").count("etcd ended")

    before = evictions()
    CONTROL or cluster.start("etcd2", "head2")
    until(lambda: evictions() >= before + 3, 15)
    count = evictions() - before
    cluster.kill("head0", "etcd0")
    answers = until(lambda: cluster.call("tenant", "set", "default", "--weight=2", limit=5)[0] == 0, 10 if count else 60)
    verdict(answers and not count, f"the new member was thrown out {count} times, and without the first head the cluster {'answers' if answers else 'does not answer'}")
