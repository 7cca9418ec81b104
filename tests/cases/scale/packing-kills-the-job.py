#!/usr/bin/env python3
# Expected to fail.
"""A job of 1,200 ranks, each with 32 OS threads, runs well on four nodes. Then another tenant arrives (or, with FAULT=kill, three nodes are down for a while).
The job should shrink only as far as its workers' mappings allow, or wait, and finish. Instead its threads are heaped on one node,
that worker passes `vm.max_map_count`, and the whole job fails, though every rank has a checkpoint and the other nodes have room.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

RANKS, SECONDS = 1200, 35
if Path("/proc/sys/vm/max_map_count").read_text().strip() != "65530":
    cannot_tell("this is sized for the default vm.max_map_count of 65530")
program = build(Path(__file__).with_name("team.c"))
with Cluster(nodes=4, cpus=0.25, memory="4GiB") as cluster:
    job = cluster.detach("-n", RANKS, program, "--", 32, SECONDS, "busy")
    if not until(lambda: cluster.call("logs", job)[1].count("ready") == RANKS, 60):
        cannot_tell("the job did not start")

    fault = os.environ.get("FAULT", "tenant")
    if fault == "tenant":
        cluster.call("tenant", "add", "owner", "--weight", 9)
        config = SCRATCH / "owner.toml"
        config.write_text(cluster.call("tenant", "token", "owner", "--config")[1])
        cluster.detach("-n", 12, program, "--", 1, 20, "busy", config=config)
    elif fault == "kill":
        cluster.kill(*cluster.nodes[1:])
        time.sleep(12)
        cluster.start(*cluster.nodes[1:])

    status, _, err = cluster.call("wait", job, limit=120)
    done = cluster.call("logs", job)[1].count("done")
    verdict(status == 0 and done == RANKS, f"the job ended with {status}, and {done} of its {RANKS} ranks finished. {err.strip()}")
