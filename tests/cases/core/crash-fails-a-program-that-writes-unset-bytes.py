#!/usr/bin/env python3
"""A dynamically linked C program prints records of fixed length, and leaves the end of each record's text unset.
It uses no instruction that cannot be logged. Its worker is killed once.

The thread should be restored, and the job should succeed. Instead the replay prints other bytes, and the job is failed.
The loader saves the vector registers on the stack at a function's first call, and what it stores depends on whether the worker's tick
had interrupted the thread. With CONTROL=1 the program is linked with `-z now`, so the loader saves nothing."""
import os
import signal
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, cannot_tell, until, verdict

program, binding = SCRATCH / "padded-records", "now" if os.environ.get("CONTROL") else "lazy"
source = Path(__file__).with_name("padded-records.c")
subprocess.run(["gcc", "-O2", "-fno-builtin", source, f"-Wl,-z,{binding}", "-o", program], check=True)

failures = []
with Cluster(nodes=2, cpus=1) as cluster:
    for _ in range(3):
        job = cluster.detach(program)
        if not until(lambda job=job: cluster.call("logs", job)[1].count("step") >= 24, 30):
            cannot_tell("the job did not print its records")
        for worker in [pid for node in cluster.nodes for pid in cluster.family(node)[1:]]:
            try:
                os.kill(worker, signal.SIGKILL)
            except ProcessLookupError:
                pass
        status, _, err = cluster.call("wait", job, limit=45)
        if status != 0:
            failures.append(err.strip())
verdict(not failures, f"{len(failures)} of 3 jobs failed after one crash: {failures[:1]}")
