#!/usr/bin/env python3
"""A tenant with three threads and 16 MiB has its workers say that their mail needs a TiB. No more than its quota may be believed.
Three quarters of the memory are free, so another tenant's new job must run, and its threads must not be moved about.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


ordinary, intruder = build(HERE / "ordinary.c"), build(HERE / "intruder.c", "-Itests/programs/native")
with Cluster(nodes=3, memory="512MiB") as cluster:
    mallory = tenant(cluster, "mallory", "--max-threads", 3, "--max-memory", "16MiB", "--max-storage", "16MiB")
    other = tenant(cluster, "other")
    resident = cluster.detach("-n", 9, ordinary, "--", "take", 40, "rest", config=other)
    until(lambda: cluster.call("logs", resident)[1].count("taken") == 9, 30)
    time.sleep(3)
    moves = lambda: next(it["moves"] for it in cluster.listing("jobs") if it["id"] == resident)
    before = moves()

    attack = [ordinary, "--", "rest"] if "--control" in sys.argv else [intruder, "--", "want"]
    cluster.detach("-n", 3, *attack, config=mallory)
    time.sleep(15)
    moved = moves() - before
    status, _, err = cluster.call("run", ordinary, "--", "take", 10, config=other, limit=40)
    outcome = f"did not start in 40 s ({err.strip()})" if status is None else f"ended with {status}"
    verdict(status == 0 and moved < 20, f"the other tenant's threads were moved {moved} times, and its new job {outcome}")
