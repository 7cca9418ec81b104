#!/usr/bin/env python3
"""A tenant within small quotas runs four ordinary jobs with `--output`. In each, rank 0 leaves 2,500 files of one byte, 1,500 folders deep.
The tenant lists each job's files, as `fetch` does, before the other rank has ended.

Whatever becomes of those jobs, the leader must go on serving others, so another tenant's trivial job takes seconds at most.
Instead each job's choice of names keeps one of the leader's two to four deciding threads busy for minutes. Nothing is committed, so no job
of any tenant starts or ends, and even the administrator cannot cancel. With CONTROL=1 the files lie two folders deep.
"""
import atexit
import subprocess
import time

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict
from tenants_rig import CONTROL, HERE, ORDINARY, ask, tenant

PATIENCE_S = 30
ordinary, deep, shared = build(ORDINARY), build(HERE / "deep_folder.c"), SCRATCH / "shared"
shared.mkdir()
# `run` lists its working folder, so the other tenant's must not hold the deep store.
(elsewhere := SCRATCH / "other").mkdir()
# It gets too deep for Python to remove.
atexit.register(subprocess.run, ["rm", "-rf", shared], check=False)
with Cluster(nodes=2, cpus=1) as cluster:
    lab = tenant(cluster, "lab", "--max-threads", 8, "--max-memory", "256MiB", "--max-storage", "64MiB", "--stores", shared.as_uri())
    other = tenant(cluster, "other")

    def says_hello() -> bool:
        return cluster.call("run", ordinary, "--", "say", "hello", config=other, cwd=elsewhere, limit=PATIENCE_S)[:2] == (0, "hello\n")

    if not says_hello():
        cannot_tell("the other tenant's job fails even alone")
    jobs = [cluster.detach("-n", 2, "--output", f"{shared.as_uri()}/{n}/", deep, "--", 2 if CONTROL else 1500, 2500, config=lab) for n in range(4)]
    for job in jobs:
        until(lambda job=job: ask(cluster, lab, "GET", f"/v1/jobs/{job}")[1]["threads"] < 2, 12)
    for job in jobs:
        ask(cluster, lab, "GET", f"/v1/jobs/{job}/files", limit=5)
    deadline = time.time() + 25
    while time.time() < deadline:
        if not says_hello():
            status = cluster.call("cancel", "--force", *jobs, limit=5)[0]
            verdict(False, f"the other tenant's trivial job had not ended after {PATIENCE_S} s, and the administrator's `cancel --force` {'hangs too' if status is None else 'works'}")
        time.sleep(1)
verdict(True, "the other tenant's jobs ran all along")
