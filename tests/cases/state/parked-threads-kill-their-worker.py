#!/usr/bin/env python3
"""Twelve threads of 20 MiB are parked to make room for a large one, and their pages then follow one after another over a slow link.
They never stop coming, so no thread may be restored. An argument gives another speed for the link.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).parent.parent / "promises/slow-move-fails-an-allocation.c")
cluster = Cluster(nodes=2, memory="640MiB")
cluster.commands["node1"][-1] = "400MiB"
for name in cluster.nodes:
    cluster.commands[name] += ["--link", sys.argv[1] if sys.argv[1:] else "20Mbit"]
with cluster:
    cluster.call("drain", "node1")
    small = cluster.detach("-n", 12, "--checkpoint-every", "never", program, "--", 20, 1000, 1)
    large = cluster.detach("--checkpoint-every", "never", program, "--", 1, 2, 540)
    if not until(lambda: cluster.call("logs", small)[1].count("filled") == 12, 60) or cluster.call("undrain", "node1")[0] != 0:
        cannot_tell("the jobs did not start in time")
    if cluster.call("wait", large, limit=120)[0] != 0:
        cannot_tell(f"no room was made: {cluster.call('logs', large)[2].strip()}")
    parked = cluster.log("node0").count("parked")
    killed = lambda: [line for line in cluster.log("node1").splitlines() if "will be restored" in line]
    # A drain returns once the node sends no more pages.
    drain = subprocess.Popen([BIN, "drain", "node0"], env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    is_over = until(lambda: killed() or drain.poll() is not None, 240)
    drain.kill()
    if killed():
        verdict(False, f"with {parked} threads parked and no fault: {killed()[0].split(': ', 1)[1]}")
    if not is_over:
        cannot_tell("the pages did not all come")
    verdict(True, f"{parked} threads were parked, and none was restored")
