#!/usr/bin/env python3
# Needs root.
"""Machines may lose power and come back, a dead head is replaced by a machine of the same name, and then any one machine may be lost (PROMISES, OPERATIONS).

The third head is given up for dead and replaced, and its name is pointed at the new machine. No flag changes. Then the old machine's power comes back.
It must leave its successor's member alone, even if it resolves its own name to itself, as many machines do.
Its controller may win an election, and gives way since the node cannot reach it.

With CONTROL=1 the old machine stays off."""
from three_machines import (  # It must come first.
    add_machine,
    is_turned_away,
    name_machines,
    three_machines,
)

# isort: split
from rig import SCRATCH, verdict
from upkeep_rig import CONTROL, await_health, takes_a_write

with three_machines(nodes=1) as cluster:
    await_health(cluster)
    cluster.kill("head2", "etcd2")
    (SCRATCH / "old-hosts").write_text((SCRATCH / "hosts").read_text())
    new_machine = add_machine(4)
    name_machines(1, 2, 4)
    for name in "etcd2", "head2":
        cluster.commands[f"new-{name}"], cluster.wrappers[f"new-{name}"] = cluster.commands[name], new_machine
        cluster.start(f"new-{name}")
    await_health(cluster)

    with_old_hosts = ["unshare", "-m", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', SCRATCH / "old-hosts"]
    for wrapper in [] if CONTROL else [cluster.wrappers["etcd2"], cluster.wrappers["etcd2"] + with_old_hosts]:
        "etcd2" in cluster.running and cluster.kill("etcd2")
        (cluster.folder / "etcd2.log").unlink()
        cluster.wrappers["etcd2"] = wrapper
        cluster.start("etcd2")
        is_turned_away(cluster, "etcd2") or verdict(False, "the old head set out to take its successor's place")
    CONTROL or cluster.start("head2")
    cluster.kill("head0", "etcd0")
    answers = takes_a_write(cluster)
    if not CONTROL and "starting etcd: " in cluster.log("etcd2"):
        verdict(False, "the old head was turned away at first, and started etcd later")
    verdict(answers, f"the new member was left alone, and without the first head the cluster {'answers' if answers else 'does not answer'}")
