#!/usr/bin/env python3
"""After a power loss, one machine of four starts with its clock a day ahead. Threads must see "the time that most machines agree on" (docs/PROGRAMS.md).
All must be restored, and none may wake early from a sleep of ten minutes, in which its monotonic clock would gain a day."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, shim = build(Path(__file__).with_name("work.c")), SCRATCH / "day-ahead.so"
subprocess.run(["gcc", "-shared", "-fPIC", Path(__file__).with_name("day-ahead.c"), "-o", shim], check=True)
with Cluster(nodes=4) as cluster:
    job = cluster.detach("-n", 12, program, "--", "nap", 600)
    if not until(lambda: cluster.call("logs", job)[1].count("asleep") == 12, 30):
        cannot_tell("the job did not start")
    began = time.time()
    cluster.env["node0"] = {"LD_PRELOAD": str(shim)}
    for blackout in range(3):
        cluster.kill(*cluster.commands)
        cluster.start(*cluster.commands)
        if woke := until(lambda: [line for line in cluster.call("logs", job)[1].splitlines() if "slept" in line], 10):
            verdict(False, f"{time.time() - began:.0f} s into a sleep of 600 s, {len(woke)} threads have woken: {woke[0]} s, by their clock")
    def states():
        return [thread["state"] for thread in cluster.listing("threads", job)]

    until(lambda: states() == 12 * ["running"], 60)
    verdict(states() == 12 * ["running"] and "slept" not in cluster.call("logs", job)[1], f"after three blackouts the threads are {states()}")
