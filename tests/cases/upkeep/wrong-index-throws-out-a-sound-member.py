#!/usr/bin/env python3
# Needs root.
"""With three heads any one may be lost, and a dead one is replaced by an empty one while the other two carry on (PROMISES, OPERATIONS).

The third head dies. Its replacement is given the flags as OPERATIONS prints them, with `--index 0` left in. It must leave the first head's
member alone and say why, and it must join once it has the right index.

With CONTROL=1 the replacement has the right index at once."""
from three_machines import is_turned_away, three_machines  # It must come first.

# isort: split
from rig import verdict
from upkeep_rig import CONTROL, await_health, is_healthy, takes_a_write

with three_machines() as cluster:
    def replace(index):
        cluster.kill("etcd2")
        cluster.wipe("etcd2")
        (cluster.folder / "etcd2.log").unlink()
        cluster.commands["etcd2"][-1] = index
        cluster.start("etcd2")

    await_health(cluster)
    cluster.kill("head2")
    cluster.wipe("head2")
    cluster.start("head2")
    if not CONTROL:
        replace(0)
        is_turned_away(cluster, "etcd2") or verdict(False, "the replacement set out to take the first head's place")
        takes_a_write(cluster) or verdict(False, "the two sound heads took no write")
    replace(2)
    verdict(is_healthy(cluster), "the first head's member was left alone, and health was asked once the index was right")
