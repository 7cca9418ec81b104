#!/usr/bin/env python3
"""Under 0.3.0 and a limit of 56 MiB, a job writes 26 MiB of a result, and meanwhile makes and deletes a scratch file. After the upgrade it adds 5 MiB to the result.

What 0.3.0 had reserved for the job must not count against it. With CONTROL=1 the cluster restarts as 0.3.0.
"""
import rig
from rig import SCRATCH, Cluster, build, missed, until, verdict
from upgrade_rig import BARRIER, CONTROL, NEW, OLD, restart_as

rig.BIN = OLD
script = """fill() { yes | head -c $1; }
fill 16M > result; fill 30M > /tmp/scratch; rm /tmp/scratch; fill 10M >> result
barrier checkpoint
fill 5M >> result"""
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "56MiB", "--max-memory", "128MiB")
    job = cluster.detach(*(f"--with={it}" for it in [build(BARRIER), "yes", "head", "rm"]), "sh", "--", "-e", "-c", script)
    until(lambda: "at the barrier" in cluster.call("logs", job)[1], 90) or missed(f"the job did not get that far: {cluster.call('logs', job)}")
    restart_as(cluster, OLD if CONTROL else NEW)
    cluster.call("tenant", "set", "default", "--max-memory", "8GiB")
    status, err = cluster.call("wait", job, limit=120)[0], cluster.call("logs", job)[2]
    cluster.call("fetch", job, "--output-dir", SCRATCH / "got")
size = (SCRATCH / "got/result").stat().st_size
verdict((status, size) == (0, 31 << 20), f"the job gave {status}, with {size / 2**20:.1f} of 31 MiB: {[it for it in err.splitlines() if 'memory' not in it]}")
