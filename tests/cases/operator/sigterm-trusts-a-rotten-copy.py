#!/usr/bin/env python3
"""Of three nodes one stays, and the other two get SIGTERM and never return, as spot machines do. The staying node's copy of a large file has a rotten byte.

The node with the last sound copy must not exit until the other has been read back and mended.
"""
import time

from operator_rig import fetch_fault, finished_job, nodes_with_volumes, stop
from rig import Cluster, verdict

with Cluster(nodes=3) as cluster:
    job = finished_job(cluster, 64)
    time.sleep(25)  # Scrubs are frequent only just after a start.
    stays, holder = nodes_with_volumes(cluster)
    others = [node for node in cluster.nodes if node != stays]
    others.sort(key=holder.__eq__)
    with open(next((cluster.folder / stays / "volumes").iterdir()), "r+b") as volume:
        volume.seek(50 << 20)
        volume.write(b"\xff")
    for node in others:
        stop(cluster, node)
    said = [line for line in cluster.log(holder).splitlines() if "drained" in line]
    fault = fetch_fault(cluster, job, 64)
    verdict(not fault, f"{holder} said {said[-1:]}, and then {fault or 'the file is whole'}")
