#!/usr/bin/env python3
"""A crash takes two ranks. One strays in its replay, which fails the job. The other needs nothing from it, and is still replaying its way
to a file of which it had told. That file must be delivered."""
from pathlib import Path

from rig import SCRATCH, Cluster, build, cannot_tell, skip, until, verdict

"rdrand" in Path("/proc/cpuinfo").read_text() or skip("this processor has no rdrand")
program = build(Path(__file__).with_name("one-rank-strays.c"), "-mrdrnd")
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", "--checkpoint-every", "never", program)
    until(lambda: len(cluster.call("logs", job)[1].splitlines()) == 2, 90) or cannot_tell("the job did not start")
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
    ended, _, why = cluster.call("wait", job, limit=90)
    ended in (125, None) or cannot_tell(f"the job had status {ended}: {why}")
    status, _, err = cluster.call("fetch", job)
    found = [path.read_text() for path in SCRATCH.glob("result*")]
    verdict((ended, found) == (125, ["42\n"]), f"the job had status {ended}, and fetch {status}, with {found}. {err.strip()}")
