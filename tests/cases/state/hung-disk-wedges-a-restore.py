#!/usr/bin/env python3
"""A thread is restored on one of its holders, whose disk has stopped answering, while the other holder is paused.
Once that one is back the thread goes on, although the first has never answered."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("saver.c"))
shim = SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("sick_disk.c"), "-o", shim], check=True)
cluster = Cluster(nodes=3)
sickness = cluster.folder / "sickness"
cluster.env["node0"] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(sickness)}
spare = cluster.commands.pop(cluster.nodes.pop())
with cluster:
    job = cluster.detach(program, "--", 100_000)
    saved = lambda: cluster.call("logs", job)[1].count("saved")
    until(lambda: saved() > 5, 60) or cannot_tell("the job did not start")
    cluster.call("drain", "node1")

    sickness.write_text("h")
    cluster.signal(signal.SIGSTOP, "node1")
    os.kill(cluster.family("node0")[1], signal.SIGKILL)
    time.sleep(6)
    # What was sent to it meanwhile has timed out.
    cluster.signal(signal.SIGCONT, "node1")
    cluster.commands["node2"] = spare
    cluster.start("node2")
    until(lambda: cluster.call("undrain", "node1")[0] == 0, 10)
    before = saved()
    went_on = until(lambda: saved() > before + 2, 120)
    verdict(went_on, f"the count of checkpoints went from {before} to {saved()}, and the thread is {cluster.listing('threads', job)}")
