#!/usr/bin/env python3
"""One process of a thread sleeps for 30 s while another waits for a message, with no timeout. After 18 s the worker is killed.
"A crash repeats less than 10 s of a sleep" (docs/PROGRAMS.md). All 18 s are slept again.

CONTROL=1 has the other process wait for the sleeper's end instead."""
import os
import signal
import time
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("sleeping-helper.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach(program, *(["--", "wait"] if os.environ.get("CONTROL") else []))
    until(lambda: "asleep" in cluster.call("logs", job)[1], 20) or cannot_tell("the job did not start")
    began = time.time()
    time.sleep(18)
    for worker in cluster.family(cluster.listing("threads", job)[0]["node"])[1:]:
        os.kill(worker, signal.SIGKILL)
    status, _, err = cluster.call("wait", job, limit=35)
    slept = time.time() - began
status in (0, None) or cannot_tell(f"the job ended with {status}: {err.strip()}")
verdict(slept < 42, f"a sleep of 30 s took {slept:.0f} s")
