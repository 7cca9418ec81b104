"""What the cases of ranks with --cpus share."""
import os
import signal

from rig import missed, until


def node_of(cluster, job):
    def running():
        return [it["node"] for it in cluster.listing("threads", job) if it["state"] == "running"]

    return (until(running, 60) or missed("the rank does not run"))[0]


def kill_workers(cluster, node):
    for pid in cluster.family(node)[1:]:
        try:
            os.kill(pid, signal.SIGKILL)
        except ProcessLookupError:
            pass


def stored_bytes(cluster, tenant):
    return next((it["storage_bytes"] for it in cluster.listing("tenant", "list") if it["name"] == tenant), 0)
