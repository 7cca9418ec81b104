"""What the cases about an upgrade from 0.3.0 share."""
import os
from pathlib import Path

import rig
from past_releases import THIRD
from rig import cannot_tell, skip, until

CONTROL, NEW = bool(os.environ.get("CONTROL")), rig.BIN
OLD = THIRD.binary if THIRD.prepare() else skip(THIRD.no_history)
BARRIER = Path(__file__).resolve().with_name("barrier.c")  # It returns once its tenant may have more than 128 MiB.


def restart_as(cluster, binary):
    """Stops the nodes and then the head, as the changelog says, and starts `binary` on their folders."""
    for names in cluster.nodes, ["head0"]:
        for name in names:
            cluster.running[name].terminate()
        for name in names:
            cluster.running.pop(name).wait(100)
    rig.BIN = binary
    for words in cluster.commands.values():
        words[0] = binary
    cluster.start(*cluster.commands)
    pids = {cluster.running[name].pid for name in cluster.nodes}
    until(lambda: {it["pid"] for it in cluster.listing("nodes") if it["state"] == "up"} == pids, 90) or cannot_tell("the nodes did not come up")
