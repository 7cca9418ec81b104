"""A cluster of two nodes, in which the controller's output and each node's checkpoints can be refused for a time."""
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, cannot_tell, until

HOLD = {name: SCRATCH / f"hold-{name}" for name in ["head0", "node0", "node1"]}


def with_held_disks():
    cluster, shim = Cluster(nodes=2), SCRATCH / "held-output.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-O2", Path(__file__).with_name("held-output.c"), "-o", shim], check=True)
    for name, hold in HOLD.items():
        cluster.env[name] = {"LD_PRELOAD": str(shim), "HOLD": str(hold), "HELD": "head0/output/" if name == "head0" else "chains/heap"}
    return cluster


def start(cluster, program, period, *options):
    """Returns the job, its node and the other node, once it has written its file."""
    job = cluster.detach("--checkpoint-every", period, *options, program)
    until(lambda: "written" in cluster.call("logs", job)[1], 90) or cannot_tell("the job did not start")
    owner = cluster.listing("threads", job)[0]["node"]
    return job, owner, next(it for it in cluster.nodes if it != owner)


def cancel_and_hold_the_delivery(cluster, job):
    HOLD["head0"].touch()
    cluster.call("cancel", job, limit=3)
    until(lambda: "yet to deliver" in cluster.call("jobs")[1], 60) or cannot_tell(f"no delivery began: {cluster.call('jobs')[1]}")


def fetches_whole(cluster, job):
    ended = cluster.call("wait", job, limit=60)[0]
    status, _, err = cluster.call("fetch", job)
    size = sum(path.stat().st_size for path in SCRATCH.glob("result*"))
    return (ended, status, size) == (130, 0, 64 << 20), f"the job had status {ended}, and fetch {status}, with {size} of {64 << 20} bytes. {err.strip()}"
