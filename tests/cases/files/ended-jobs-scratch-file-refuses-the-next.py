#!/usr/bin/env python3
"""The deleted files of a job that has ended take none of its tenant's storage, however late their chunks are freed.

A job fills the tenant's limit with a scratch file. The leader frees its chunks only once it has read the job's output, and that read is held up.
The next job must be able to write as much. CONTROL=1 holds nothing up.
"""
import os
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, build, cannot_tell, verdict

program, shim, hold = build(Path(__file__).with_name("reads-when-full.c")), SCRATCH / "held-reads.so", SCRATCH / "hold"
subprocess.run(["gcc", "-shared", "-fPIC", "-O2", Path(__file__).with_name("held-reads.c"), "-o", shim], check=True)
cluster = Cluster(nodes=2, memory="512MiB")
cluster.env["head0"] = {"LD_PRELOAD": str(shim), "HOLD": str(hold)}
with cluster:
    cluster.call("tenant", "add", "lab", "--max-storage", "40MiB")
    if not os.environ.get("CONTROL"):
        hold.touch()
    jobs = []
    # The second fits, since 32 MiB stay in memory. Both exit with 1, since a success would wait for that read too.
    for mib in 200, 60:
        jobs.append(cluster.detach("--tenant", "lab", program, "--", mib, "fail"))
        if (ended := cluster.call("wait", jobs[-1], limit=90))[0] != 1:
            cannot_tell(f"the job of {mib} MiB gave {ended}")
    hold.unlink(missing_ok=True)
    first, second = ([int(it) for it in cluster.call("logs", job)[1].split()] for job in jobs)
if not 60 <= first[0] < 200:
    cannot_tell(f"the first job wrote and read back {first} MiB")
verdict(second == [60, 60], f"of 60 MiB the second job wrote and read back {second}")
