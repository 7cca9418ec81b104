#!/usr/bin/env python3
# Needs root.
"""A dead head is replaced by a machine of the same name, with empty folders (OPERATIONS).

Trigger: the third head's disk fails. Its controller and its etcd are gone, but its supervisor runs on and retries. A new machine is started, and every
machine resolves the name to it. It must join.

With CONTROL=1 the old machine is switched off first."""
from three_machines import (  # It must come first.
    add_machine,
    name_machines,
    three_machines,
)

# isort: split
from rig import missed, until, verdict
from upkeep_rig import CONTROL, await_health, last_words, takes_a_write

with three_machines() as cluster:
    await_health(cluster)
    cluster.kill("head2")
    (cluster.folder / "etcd2").rename(cluster.folder / "gone")
    (cluster.folder / "etcd2").touch()
    until(lambda: "cannot make" in cluster.log("etcd2"), 120) or missed("the old head did not lose its folder")
    takes_a_write(cluster) or missed("two heads took no write")
    CONTROL and cluster.kill("etcd2")
    new_machine = add_machine(4)
    name_machines(1, 2, 4)
    for name in "etcd2", "head2":
        cluster.commands[f"new-{name}"], cluster.wrappers[f"new-{name}"] = cluster.commands[name], new_machine
        cluster.start(f"new-{name}")
    has_joined = until(lambda: "votes again" in cluster.log("new-etcd2"), 150)  # An idle connection is closed after 120 s.
    verdict(has_joined, f"the successor says: {last_words(cluster, 'new-etcd2')}")
