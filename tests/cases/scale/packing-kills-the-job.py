#!/usr/bin/env python3
"""A job of 1,200 ranks, each with 32 OS threads, runs well on four nodes, and would pass `vm.max_map_count` on one. Then another tenant arrives,
three nodes are down for a while, they are down under a new leader, or the user asks for all ranks on one node.
The job must shrink only as far as its workers' mappings allow, or wait, and finish. FAULT chooses among tenant, kill, restart and move.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

RANKS, SECONDS = 1200, 35
if Path("/proc/sys/vm/max_map_count").read_text().strip() != "65530":
    skip("this kernel is not set to the vm.max_map_count of 65530 that the case is sized for")
program = build(Path(__file__).with_name("team.c"))


def survives(fault):
    with Cluster(nodes=4, cpus=0.25, memory="4GiB") as cluster:
        job = cluster.detach("-n", RANKS, program, "--", 32, SECONDS, "busy")
        if not until(lambda: cluster.call("logs", job)[1].count("ready") == RANKS, 60):
            cannot_tell("the job did not start")

        if fault == "tenant":
            cluster.call("tenant", "add", "owner", "--weight", 9)
            config = SCRATCH / "owner.toml"
            config.write_text(cluster.call("tenant", "token", "owner", "--config")[1])
            cluster.detach("-n", 12, program, "--", 1, 20, "busy", config=config)
        elif fault == "kill":
            cluster.kill(*cluster.nodes[1:])
            time.sleep(12)
            cluster.start(*cluster.nodes[1:])
        elif fault == "restart":
            # The new leader has no report of the job, and only one node to give it to.
            cluster.kill(*cluster.nodes)
            for node in cluster.nodes[1:]:
                cluster.call("drain", node, limit=2)
            cluster.kill("head0")
            cluster.start("head0", *cluster.nodes)
            time.sleep(12)
            for node in cluster.nodes[1:]:
                cluster.call("undrain", node)
        elif fault == "move":
            cluster.call("move", job, "--to", "node0")

        status, _, err = cluster.call("wait", job, limit=120)
        done = cluster.call("logs", job)[1].count("done")
        print(f"{fault}: the job ended with {status}, and {done} of its {RANKS} ranks finished. {err.strip()}", flush=True)
        return status == 0 and done == RANKS


faults = os.environ.get("FAULT", "tenant,kill,restart,move").split(",")
failed = [fault for fault, survived in zip(faults, ThreadPoolExecutor(2).map(survives, faults)) if not survived]
verdict(not failed, f"the job did not finish after these: {failed}" if failed else f"the job finished after each of {faults}")
