#!/usr/bin/env python3
"""A thread is moved 30 times, and each time its source dies while its pages are still following it. That may cost time, but the job must live:
no worker of it has done anything wrong. With an argument, each source dies only once the pages have come.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
cluster = Cluster(nodes=3, cpus=1)
cluster.commands["head0"] += ["--lease", "1s"]
for name in cluster.nodes:
    cluster.commands[name] += ["--move-method", "post", "--link", "10Gbit" if sys.argv[1:] else "20Mbit"]
with cluster:
    job = cluster.detach("--checkpoint-every", "never", program)

    def has_ended():
        return any(listed["ended_at"] for listed in cluster.listing("jobs"))

    def place():
        return next((thread["node"] for thread in cluster.listing("threads", job)), None)

    for faults in range(30):
        source = until(lambda: has_ended() or place(), 30)
        if has_ended():
            verdict(False, f"after {faults} deaths of nodes: {cluster.call('wait', job)[2].strip()}")
        time.sleep(0.3)
        to = until(lambda: [node["name"] for node in cluster.listing("nodes") if node["state"] == "up" and node["name"] != source], 30)[0]
        cluster.call("move", job, "--to", to, limit=1)
        if not until(lambda: has_ended() or place() != source, 30):
            cannot_tell("the thread did not move")
        time.sleep(0.3 if sys.argv[1:] else 0)
        cluster.kill(source)
        cluster.start(source)
        time.sleep(1.2)
    verdict(not has_ended(), "the job outlived 30 deaths of nodes" if not has_ended() else "the job ended")
