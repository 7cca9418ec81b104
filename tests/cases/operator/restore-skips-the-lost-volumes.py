#!/usr/bin/env python3
"""After a backup, both copies of a large file are lost while the nodes keep files of its name: their disks are replaced by empty ones,
or both copies rot. The restore must bring the file back."""
from backups import back_up, restore
from operator_rig import fetch_fault, finished_job, nodes_with_volumes
from rig import Cluster, cannot_tell, until, verdict

MIB = 64


def rot(node):
    for path in (cluster.folder / node / "volumes").iterdir():
        with path.open("r+b") as volume:
            volume.seek(50 << 20)
            volume.write(b"rotten")


with Cluster(nodes=2) as cluster:
    job = finished_job(cluster, MIB)
    back_up(cluster)
    for damage in cluster.wipe, rot:
        cluster.kill(*cluster.nodes)
        for node in cluster.nodes:
            damage(node)
        cluster.start(*cluster.nodes)
        until(lambda: cluster.call("health")[0] == 2 and len(nodes_with_volumes(cluster)) == 2, 120) or cannot_tell("the loss was not noticed")
        restore(cluster, {it: it for it in cluster.nodes})
        health = until(lambda: cluster.call("health")[0] == 0, 120)
        if (fault := fetch_fault(cluster, job, MIB)) or not health:
            verdict(False, f"after a {damage.__name__} and the restore, {fault or 'health is not content'}")
verdict(True, "each restore brought back the file")
