#!/usr/bin/env python3
# Expected to fail.
"""A member does not stop working when nobody reads its standard error (CHANGELOG, "Operations"), and a restarted etcd member comes back by itself.

The collectors that read the etcd services' logs end, so those pipes have no reader. All goes on as before, until one head's etcd service is restarted
on its pipe. The cluster should answer, and become healthy again.

Cause: `start` in crates/catalog/src/member/process.rs lets etcd inherit the supervisor's standard error. The supervisor ignores a broken pipe,
but a Go program dies of SIGPIPE at its first line there. etcd logs one at each start, and the others may log as a member comes or goes.
With CONTROL=1 the collectors stay."""

import os
import subprocess

from rig import Cluster, missed, verdict

cluster, collectors = Cluster(nodes=2, heads=3), []
for name in ["etcd0", "etcd1", "etcd2"]:
    reader, writer = os.pipe()
    with open(cluster.folder / f"{name}.log", "a") as log:
        collectors.append(subprocess.Popen(["cat"], stdin=reader, stdout=log))
    os.close(reader)
    # This script keeps the writing end for each start. Opening that for reading too does not wait, and the reader is closed at once.
    path = f"/proc/{os.getpid()}/fd/{writer}"
    cluster.wrappers[name] = ["sh", "-c", 'exec 3<>"$0"; exec "$@" 2>"$0" 3<&-', path]
with cluster:
    if cluster.call("health", "--wait", limit=120)[0] != 0:
        missed("the cluster did not become healthy")
    for collector in [] if os.environ.get("CONTROL") else collectors:
        collector.kill()
        collector.wait()
    cluster.running["etcd0"].terminate()
    cluster.running.pop("etcd0").wait()
    cluster.start("etcd0")
    status = cluster.call("health", "--wait", limit=60)[0]
    answers = cluster.call("jobs", limit=10)[0] == 0
    verdict(status == 0, f"`health --wait` gave {status}, and `jobs` {'is' if answers else 'is not'} answered")
