#!/usr/bin/env python3
"""A thread's worker dies, and the disk of the node that ran it takes writes but answers no read. The thread must be restored from its other holder, and `health` must name the disk."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, shim = build(Path(__file__).with_name("saver.c")), SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("sick_disk.c"), "-o", shim], check=True)
cluster = Cluster(nodes=3)
sickness = cluster.folder / "sickness"
cluster.env["node0"] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(sickness)}
with cluster:
    for node in "node1", "node2":
        cluster.call("drain", node)
    job = cluster.detach(program, "--", 100_000)
    saved = lambda: cluster.call("logs", job)[1].count("saved")
    until(lambda: saved() > 5, 60) or cannot_tell("the job did not start")
    sickness.write_text("r")
    os.kill(cluster.family("node0")[1], signal.SIGKILL)
    time.sleep(1)
    before = saved()
    went_on = until(lambda: saved() > before + 2, 90)
    health = "".join(cluster.call("health")[1:])
    verdict(went_on and "disk of node0" in health, f"the count of checkpoints went from {before} to {saved()}, and `health` says: {' '.join(health.split())}")
