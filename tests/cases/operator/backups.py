"""The backup and the restore of docs/OPERATIONS.md. If those steps change, change these to match."""
import subprocess
import tempfile

from operator_rig import stop, wait_until_up
from rig import SCRATCH

ARCHIVE = SCRATCH / "catalog.tgz"


def back_up(cluster):
    stop(cluster, "head0")
    subprocess.run(["tar", "-C", cluster.folder, "-czf", ARCHIVE, "head0"], check=True)
    cluster.start("head0")
    cluster.call("health", "--wait")
    for node in cluster.nodes:
        subprocess.run(["tar", "-C", cluster.folder / node, "--sparse", "-czf", SCRATCH / f"{node}.tgz", "volumes"], check=False)


def restore(cluster, archives):
    """`archives` says whose archive each node gets."""
    stop(cluster, *list(cluster.running))
    cluster.wipe("head0")
    for node in cluster.nodes:
        (cluster.folder / node / "restored").mkdir(0o700, parents=True, exist_ok=True)
        kept = ["!", "-name", "volumes", "!", "-name", "restored"]
        subprocess.run(["find", cluster.folder / node, "-mindepth", "1", "-maxdepth", "1", *kept, "-exec", "rm", "-r", "{}", "+"], check=True)
    for node, archive in archives.items():
        folder = tempfile.mkdtemp(dir=cluster.folder / node / "restored")
        subprocess.run(["tar", "-C", folder, "-xzf", SCRATCH / f"{archive}.tgz"], check=True)
    subprocess.run(["tar", "-C", cluster.folder, "-xzf", ARCHIVE], check=True)
    cluster.start("head0", *cluster.nodes)  # No job is unfinished, so none is cancelled.
    wait_until_up(cluster, *cluster.nodes)
