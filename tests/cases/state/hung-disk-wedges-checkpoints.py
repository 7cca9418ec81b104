#!/usr/bin/env python3
"""When a holder's disk stops answering, checkpoints go to another node, as they do when it gives errors, and `health` names it.
That is so both for a thread that runs on that holder and for one that runs elsewhere."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("saver.c"))
shim = SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("sick_disk.c"), "-o", shim], check=True)
cluster = Cluster(nodes=3)
sickness = cluster.folder / "sickness"
cluster.env["node0"] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(sickness)}
with cluster:
    # With only two nodes up, both hold every checkpoint.
    cluster.call("drain", "node2")
    cluster.running["node2"].send_signal(signal.SIGINT)
    cluster.running["node2"].wait()
    jobs = [cluster.detach(program, "--", 100_000) for _ in range(2)]
    saved = lambda: [cluster.call("logs", job)[1].count("saved") for job in jobs]
    until(lambda: min(saved()) > 5, 60) or cannot_tell("the jobs did not start")
    for job, node in zip(jobs, cluster.nodes):
        cluster.call("move", job, "--to", node)
    cluster.start("node2")
    cluster.call("undrain", "node2")

    sickness.write_text("h")
    time.sleep(2)
    before = saved()
    went_on = until(lambda: all(now > then + 2 for now, then in zip(saved(), before)), 90)
    named = until(lambda: "disk of node0" in "".join(cluster.call("health")[1:]), 10)
    verdict(went_on and named, f"the counts of checkpoints went from {before} to {saved()} while node0's disk hung, and `health` {'names' if named else 'does not name'} it")
