#!/usr/bin/env python3
# Expected to fail.
"""After a power loss, one machine of four starts with its clock a day ahead. Threads should see "the time that most machines agree on" (docs/PROGRAMS.md).
Those that are restored on it run before its time is corrected: a sleep of ten minutes ends at once, and their monotonic clock gains a day."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, shim = build(Path(__file__).with_name("work.c")), SCRATCH / "day-ahead.so"
subprocess.run(["gcc", "-shared", "-fPIC", Path(__file__).with_name("day-ahead.c"), "-o", shim], check=True)
with Cluster(nodes=4) as cluster:
    job = cluster.detach("-n", 12, program, "--", "nap", 600)
    if not until(lambda: cluster.call("logs", job)[1].count("asleep") == 12, 30):
        cannot_tell("the job did not start")
    began = time.time()
    cluster.env["node0"] = {} if sys.argv[1:] == ["control"] else {"LD_PRELOAD": str(shim)}
    for blackout in range(3):
        cluster.kill(*cluster.commands)
        cluster.start(*cluster.commands)
        if woke := until(lambda: [line for line in cluster.call("logs", job)[1].splitlines() if "slept" in line], 15):
            verdict(False, f"{time.time() - began:.0f} s into a sleep of 600 s, {len(woke)} threads have woken: {woke[0]} s, by their clock")
    verdict(True, "no thread woke early in three blackouts")
