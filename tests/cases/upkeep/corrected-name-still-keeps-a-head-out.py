#!/usr/bin/env python3
# Needs root.
"""A dead head is replaced by a machine of the same name, and a name that leads elsewhere is mended by pointing it at that machine (OPERATIONS).

Trigger: as the replacement starts, its name leads to the second head by mistake. The name is corrected everywhere, and the replacement is restarted.
It must join.

With CONTROL=1 the name is right from the start."""
from three_machines import (  # It must come first.
    is_turned_away,
    name_machines,
    three_machines,
)

# isort: split
from rig import until, verdict
from upkeep_rig import CONTROL, await_health, last_words

with three_machines() as cluster:
    def start_empty():
        cluster.wipe("etcd2")
        (cluster.folder / "etcd2.log").unlink()
        cluster.start("etcd2")

    await_health(cluster)
    cluster.kill("head2", "etcd2")
    if not CONTROL:
        name_machines(1, 2, 2)
        start_empty()
        is_turned_away(cluster, "etcd2")
        name_machines(1, 2, 3)
        cluster.kill("etcd2")
    start_empty()
    has_joined = until(lambda: "votes again" in cluster.log("etcd2"), 150)  # An idle connection is closed after 120 s.
    verdict(has_joined, f"the replacement says: {last_words(cluster, 'etcd2')}")
