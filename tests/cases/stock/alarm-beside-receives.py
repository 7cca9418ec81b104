#!/usr/bin/env python3
"""A timer that expires during a wait for a message is held up only until that wait is over. So with waits of 0.2 s, an alarm of one second
must ring after about five of them, and a child process that sleeps for as long must end."""
from stock_rig import HERE, Cluster, build, verdict

program = build(HERE / "alarm-beside-receives.c")
with Cluster(nodes=2) as cluster:
    counts = {way: int(cluster.call("run", "-n", 2, program, "--", way)[1]) for way in ("timed", "answered", "child")}
verdict(max(counts.values()) <= 15, f"the signals came after so many receives, where 40 is never: {counts}")
