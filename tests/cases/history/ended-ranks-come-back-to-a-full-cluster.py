#!/usr/bin/env python3
"""The exited ranks of a job that recovers as a whole have given up 300 MiB each, and another tenant has taken that room.
A crash then revives them. They must find room again, and both jobs must end with the right output."""
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("early-ranks.c"), "-DTABLE_MIB=300")
with Cluster(nodes=3, cpus=1, memory="450MiB") as cluster:
    cluster.call("tenant", "add", "owner")
    first = cluster.detach("--recovery", "job", "--checkpoint-every", "never", "-n", 3, program, "--", "gather", 20)
    states = lambda job: [it["state"] for it in cluster.listing("threads", job)]
    until(lambda: states(first) == ["running", "exited", "exited"], 60) or cannot_tell("the other ranks did not exit")
    node = cluster.listing("threads", first)[0]["node"]
    second = cluster.detach("--tenant", "owner", "--queue", program, "--", "gather", 10)
    until(lambda: states(second) == ["running"], 60) or verdict(False, "the owner's job did not start")
    overlapped = "running" in states(first)
    cluster.kill(node)
    cluster.start(node)
    found = [(cluster.call("wait", job, limit=150)[0], cluster.call("logs", job)[1]) for job in (first, second)]
verdict(overlapped and found == [(0, "sum 3\n"), (0, "sum 0\n")], f"the jobs gave {found}, and {'ran together' if overlapped else 'ran one after the other'}")
