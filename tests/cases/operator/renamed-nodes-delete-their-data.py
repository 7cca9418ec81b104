#!/usr/bin/env python3
"""The nodes are stopped, and started on their own folders with certificates of other names, as when machines are renamed or get the wrong keys.
Some seconds later the operator gives them their old certificates back.

No disk was lost, so a finished job's large file and a running job's checkpoint should still be there. A node could refuse
a folder that another name wrote. Instead each joins as new and deletes what it holds. With CONTROL=1 the new certificates have the old names.
"""
import time

from operator_rig import (
    CONTROL,
    big_result,
    fetch_fault,
    finished_job,
    nodes_with_volumes,
    wait_for_line,
    wait_until_up,
)
from rig import Cluster, verdict

MIB = 64
with Cluster(nodes=2) as cluster:
    ended = finished_job(cluster, MIB)
    running = cluster.detach(big_result(), "--", 1, 8)
    wait_for_line(cluster, running, "second 1")
    for suffix in ("" if CONTROL else "-new", ""):
        cluster.kill(*cluster.nodes)
        for name in cluster.nodes:
            cluster.certs("node", name + suffix)
            words = cluster.commands[name]
            words[words.index("--name") + 1], words[words.index("--credentials") + 1] = name + suffix, cluster.keys / (name + suffix)
        cluster.start(*cluster.nodes)
        time.sleep(12)
        print("the folders with volumes:", nodes_with_volumes(cluster))
    wait_until_up(cluster, *cluster.nodes)
    status, _, err = cluster.call("wait", running, limit=20)
    fault = fetch_fault(cluster, ended, MIB)
    verdict(status == 0 and not fault, f"under the old names the running job has status {status} {err.strip()[-200:]!r}, and {fault or 'the file is whole'}")
