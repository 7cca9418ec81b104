#!/usr/bin/env python3
"""An idle child has no files, and both nodes with its checkpoint die for good. Its parent needs nothing more of it, and exits.
The job must succeed without waiting for those nodes."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("leftovers.c"))
with Cluster(nodes=4) as cluster:
    job = cluster.detach(program, "--", "idle", 6)
    until(lambda: cluster.call("logs", job)[1], 120) or cannot_tell("the job did not start")
    # On a busy machine the job may have ended by now, or the rank may be among the victims, who are then spared.
    for child in [thread for thread in cluster.listing("threads", job) if thread["rank"] is None]:
        victims = {child["node"], *child["holders"]}
        if cluster.call("move", job, "--rank", 0, "--to", min(set(cluster.nodes) - victims))[0] == 0:
            cluster.signal(signal.SIGSTOP, *victims)
            is_clear = all(thread["node"] not in victims for thread in cluster.listing("threads", job) if thread["rank"] == 0)
            cluster.kill(*victims) if is_clear else cluster.signal(signal.SIGCONT, *victims)
    status, _, err = cluster.call("wait", job, limit=90)
    verdict(status == 0, f"the status was {status}. {err.strip()} {cluster.listing('jobs') if status else ''}")
