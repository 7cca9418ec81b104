#!/usr/bin/env python3
"""A program times its steps with `rdtsc`, in a library that is one of its inputs. It is suspended and resumed a few times, with no fault.
It should see only that time has passed. It dies of a segmentation fault at the `rdtsc`.

CONTROL=1 has the library read the clock instead."""
import os
import subprocess
import time
from pathlib import Path

from rig import SCRATCH, Cluster, cannot_tell, until, verdict

source = Path(__file__).with_name("timed-steps.c")
kind = ["-DBY_CLOCK"] if os.environ.get("CONTROL") else []
subprocess.run(["gcc", "-O2", source, "-o", SCRATCH / "steps"], check=True)
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-DLIBRARY", *kind, source, "-o", SCRATCH / "timer.so"], check=True)
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--input", "timer.so", "./steps", "--", "./timer.so")

    def steps():
        return cluster.call("logs", job)[1].count("step")

    def has_ended():
        return cluster.listing("jobs")[0]["state"] == "failed"

    until(steps, 20) or cannot_tell("the job did not start")
    deadline, resumes = time.time() + 35, 0
    while time.time() < deadline and not has_ended():
        # The rest of a thread's pages are loaded a second after it has last asked for some, which should be just before a step ends.
        time.sleep(0.3 + resumes % 5 * 0.1)
        if cluster.call("suspend", job, limit=20)[0] == 0:
            seen = steps()
            resumes += cluster.call("resume", job)[0] == 0
            until(lambda seen=seen: steps() > seen or has_ended(), 5)
    if has_ended():
        status, _, err = cluster.call("wait", job, limit=5)
        verdict(False, f"after {resumes} resumes the job ended with {status}: {' '.join(err.split())}")
    resumes >= 5 or cannot_tell(f"it was resumed only {resumes} times")
    verdict(True, f"the job runs on after {resumes} resumes")
