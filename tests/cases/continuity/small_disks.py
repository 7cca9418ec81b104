"""A cluster of two nodes, each with a small disk that only it can see."""
from pathlib import Path

from rig import Cluster, build

FILLER = build(Path(__file__).with_name("disk-filler.c"))


def with_small_disks(mib=800):
    cluster = Cluster(nodes=2, cpus=1)
    for node in cluster.nodes:
        (cluster.folder / node).mkdir()
        cluster.wrappers[node] = ["unshare", "-m", "sh", "-c", f'mount -t tmpfs -o size={mib}m disk "$0" && exec "$@"', cluster.folder / node]
    return cluster
