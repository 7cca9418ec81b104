#!/usr/bin/env python3
"""Tasks write one new name. Each must be fetched under its task's name, as in publishing, even if one was first fetched alone."""
from change_rig import WORK, texts
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--array=0-2", "bash", "--", "-c", "i=$TIDEWATER_INDEX; echo $i > same; echo $i > own$i", cwd=WORK)
    statuses = [cluster.call("wait", job)[0], cluster.call("fetch", f"{job}_1", cwd=WORK)[0]]
    alone = texts()
    statuses += [cluster.call("fetch", job, cwd=WORK)[0] for _ in range(2)]
wanted = {f"{name}{it}": f"{it}\n" for name in ("same.task-", "own") for it in range(3)}
verdict((statuses, alone, texts()) == ([0] * 4, {"same": "1\n", "own1": "1\n"}, wanted), f"the fetches gave {statuses}, and left {alone} and {texts()}")
