#!/usr/bin/env python3
"""Threads keep their memory through a drain, however slow a destination's disk is.
A thread that is stolen from a slow destination, and then stolen back, must not take the answer to its first offer for the answer to its second."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

RANKS = 40
program = build(Path(__file__).with_name("keeper.c"))
shim = SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("sick_disk.c"), "-o", shim], check=True)


def attempt():
    cluster = Cluster(nodes=3, memory="1GiB")
    for name in cluster.nodes:
        cluster.commands[name] += ["--link", "1Gbit"]
    sickness = cluster.folder / "sickness"
    cluster.env["node1"] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(sickness)}
    with cluster:
        # The threads run on node0, and their second copies lie on node1.
        cluster.call("drain", "node1")
        cluster.call("drain", "node2")
        cluster.running["node2"].send_signal(signal.SIGINT)
        cluster.running["node2"].wait()
        job = cluster.detach("-n", RANKS, "--checkpoint-every", "never", program)
        until(lambda: cluster.call("logs", job)[1].count("saved") == RANKS, 30) or cannot_tell("the job did not start")
        cluster.start("node2")
        until(lambda: all(node["session"] for node in cluster.listing("nodes")), 20)

        # node1's disk is slow, so node2 steals from it. Then node2 has a hiccup, and node1 steals back.
        sickness.write_text("s")
        cluster.call("undrain", "node1")
        cluster.call("undrain", "node2")
        cluster.call("drain", "node0", limit=0.1)
        deadline = time.time() + 10
        while time.time() < deadline and "destination is slow" not in cluster.log("node0"):
            time.sleep(0.002)
        for worker in cluster.family("node2")[1:] if not os.environ.get("NO_HICCUP") else []:
            os.kill(worker, signal.SIGSTOP)
        ended = lambda: cluster.listing("jobs")[0]["ended_at"]
        until(ended, 10)
        cluster.signal(signal.SIGCONT, "node2")
        print(cluster.log("node0").count("destination is slow"), "steals", flush=True)
        if until(ended, 4):
            said = [line for line in cluster.call("logs", job)[1].splitlines() if line != "saved"]
            verdict(False, f"{cluster.listing('jobs')[0]['reason']}: {said}")
        if "neither sent nor held" in cluster.log("node1"):
            verdict(False, "a thread was released without some of its pages, and had to be declined")


for _ in range(4):
    attempt()
verdict(True, "every thread kept its memory through four drains")
