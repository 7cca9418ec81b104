#!/usr/bin/env python3
"""Nine nodes declare three racks. One rack loses power, and stays off. Then `health --rack` must come true again, and a second rack goes too.
The job must print what an undisturbed one does, and `health` must say that the last rack may not be lost."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("ring.c"))
cluster = Cluster(nodes=9)
rack = {name: f"rack{nth // 3}" for nth, name in enumerate(cluster.nodes)}
for name in cluster.nodes:
    cluster.commands[name] += ["--rack", rack[name]]
with cluster:
    right = cluster.call("run", "-n", 36, program, "--", 900, 0)[1]
    job = cluster.detach("-n", 36, "--checkpoint-every", "2s", program, "--", 900, 20)
    until(lambda: "\n250 " in cluster.call("logs", job)[1], 90) or cannot_tell("the job does not run")
    if together := sum(len({rack[name] for name in it["holders"]}) == 1 for it in cluster.listing("threads", job)):
        verdict(False, f"{together} of 36 ranks have both copies in one rack")
    for dark in "rack0", "rack1":
        status, out, _ = cluster.call("health", "--rack", "--wait")
        status == 0 or verdict(False, f"before {dark} was lost, `health` had status {status}. {out}")
        cluster.kill(*[name for name in cluster.nodes if rack[name] == dark])
    status = cluster.call("wait", job, limit=120)[0]
    is_right = cluster.call("logs", job)[1] == right and "\n900 " in right
    health = [cluster.call("health", *flags)[0] for flags in (["--wait"], ["--rack"])]
    verdict(status == 0 and is_right and health == [0, 1], f"the job had status {status}, its answer was right: {is_right}, and `health` had {health}")
