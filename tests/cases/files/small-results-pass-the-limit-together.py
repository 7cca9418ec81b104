#!/usr/bin/env python3
"""Four ranks or tasks each write a result of 7 MB, which fits their tenant's 20 MiB, but all four do not. Each write must be refused or delivered.
A result that has been deleted or delivered must keep no room from another."""
from rig import SCRATCH, Cluster, cannot_tell, until, verdict

BASH = ["--with=seq", "--with=sleep", "--with=wc", "--with=rm", "bash", "--", "-c"]
with Cluster(nodes=2, cpus=2) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "20MiB")
    for nth, shape in enumerate(["-n4", "--array=0-3"]):
        job = cluster.detach(shape, *BASH, "seq 1000000 > result; wc -c < result; sleep 5")
        status, _, err = cluster.call("wait", job, limit=120)
        cluster.call("fetch", job, "--output-dir", SCRATCH / f"got{nth}")
        written = sorted(map(int, cluster.call("logs", job)[1].split()))
        fetched = sorted(it.stat().st_size for it in SCRATCH.glob(f"got{nth}/result*"))
        if status != 0 or len(written) != 4 or written != fetched:
            verdict(False, f"{shape} had status {status}, wrote {written} and delivered {fetched}: {err[-200:]!r}")
        cluster.call("rm", job)
    idle = cluster.detach(*BASH, "seq 1500000 > scratch && rm scratch && echo deleted; sleep 1000")
    until(lambda: "deleted" in cluster.call("logs", idle)[1], 120) or cannot_tell("the scratch file was not written")
    status, _, err = cluster.call("run", "-n2", *BASH, "seq 1000000 > result", limit=120)
verdict(status == 0, f"results that fit had status {status}: {err[-200:]!r}")
