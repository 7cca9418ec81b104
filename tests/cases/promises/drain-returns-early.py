#!/usr/bin/env python3
# Expected to fail.
"""`drain` should return only when the node may be stopped: docs/OPERATIONS.md says that no thread is restarted by an upgrade.
It returns while the node is still sending a large thread's pages after it, so stopping the node sends that thread back to its checkpoint.
An argument gives the seconds to wait between the drain and the stop; with 15, nothing is restored."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, grace_s = build(Path(__file__).with_name("work.c")), float(sys.argv[1]) if sys.argv[1:] else 0
cluster = Cluster(nodes=3, memory="1GiB")
for name in cluster.nodes:
    cluster.commands[name] += ["--link", "400Mbit"]
with cluster:
    job = cluster.detach(program, "--", "hot", 200, 10**6)
    if not until(lambda: "warm" in cluster.call("logs", job)[1], 60):
        cannot_tell("the job did not start")
    home = cluster.listing("threads", job)[0]["node"]

    # The steps under "Upgrades".
    if cluster.call("health", "--wait")[0] != 0:
        cannot_tell("the cluster is not healthy")
    began = time.time()
    status, _, err = cluster.call("drain", home, limit=90)
    took = time.time() - began
    if status != 0:
        cannot_tell(f"the drain failed: {err}")
    time.sleep(grace_s)
    cluster.running[home].terminate()
    cluster.running.pop(home).wait()
    cluster.start(home)
    cluster.call("undrain", home)

    def restored():
        return sum(node["counters"]["threads_restored"] for node in cluster.listing("nodes"))

    if until(restored, 20):
        verdict(False, f"`drain {home}` returned after {took:.1f} s, and restarting {home} sent the thread back to its checkpoint")
    verdict(True, f"the drain took {took:.1f} s, and no thread was restored")
