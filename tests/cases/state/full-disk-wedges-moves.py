#!/usr/bin/env python3
"""One node with a full disk does not stop jobs that can run on healthy nodes.
It cannot store the program, so it declines a thread that is sent to it, and gives back those that are placed on it."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("saver.c"))
shim = SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("sick_disk.c"), "-o", shim], check=True)
cluster = Cluster(nodes=3)
sickness = cluster.folder / "sickness"
cluster.env["node2"] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(sickness)}
with cluster:
    sickness.write_text("f")
    cluster.call("drain", "node2")
    moved = cluster.detach(program, "--", 25)
    until(lambda: "saved 2" in cluster.call("logs", moved)[1], 30) or cannot_tell("the job did not start")
    cluster.call("undrain", "node2")
    cluster.call("move", moved, "--to", "node2", limit=2)  # The planner does the same to busy threads, unasked.
    for recovery in "thread", "job":
        cluster.detach("-n", 6, "--recovery", recovery, program, "--", 5)

    unfinished = lambda: [job for job in cluster.listing("jobs") if not job["ended_at"]]
    until(lambda: not unfinished(), 90)
    stuck = [(job["id"], job["waiting"], [(it["node"], it["state"]) for it in cluster.listing("threads", job["id"])]) for job in unfinished()]
    if failed := [job["reason"] for job in cluster.listing("jobs") if job["ended_at"] and job["state"] != "succeeded"]:
        verdict(False, f"jobs failed: {failed}")
    verdict(not stuck, f"within 90 s, {len(stuck)} of three jobs of five seconds have not ended: {stuck}")
