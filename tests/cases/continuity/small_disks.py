"""A cluster of two nodes, each with a disk of 800 MiB that only it can see."""
from pathlib import Path

from rig import Cluster, build

FILLER = build(Path(__file__).with_name("disk-filler.c"))


def with_small_disks():
    cluster = Cluster(nodes=2, cpus=1)
    for node in cluster.nodes:
        (cluster.folder / node).mkdir()
        cluster.wrappers[node] = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs -o size=800m disk "$0" && exec "$@"', cluster.folder / node]
    return cluster
