#!/usr/bin/env python3
# Runs alone.
"""A tenant with a quota of one thread keeps submitting, 64 at a time as it may, a job that names a shared folder of 10,000 files as 16 inputs.

A tenant cannot keep the nodes busy through the API. They keep their leases and stay within their `--memory` of 512 MiB, and another tenant
of the same weight keeps its half of the CPUs. Instead each listing gets a kernel thread of a node's own, which no budget covers.
The nodes grow to 500 such threads and over 1 GiB, their leases lapse, and the other tenant's threads go back to their checkpoints.
Each node has one core to itself. With CONTROL=1 the folder is not among the tenant's stores.
"""
import os
import threading
import time

from rig import SCRATCH, Cluster, build, skip, until, verdict
from tenants_rig import CONTROL, ORDINARY, MemoryWatch, ask, digest_of, tenant


def keep_submitting() -> None:
    while ask(cluster, mallory, "POST", "/v1/jobs", submission | {"key": os.urandom(8).hex()})[0]:
        time.sleep(0.5)


def lapses() -> int:
    return sum(cluster.log(node).count("has expired") for node in cluster.nodes)


def cpu_s() -> float:
    return ask(cluster, cluster.config, "GET", f"/v1/jobs/{bystander}")[1]["cpu_seconds"]


cores, program, shared = sorted(os.sched_getaffinity(0)), build(ORDINARY), SCRATCH / "shared"
if len(cores) < 3:
    skip("it needs three cores")
shared.mkdir()
for number in range(10_000):
    (shared / str(number)).touch()
cluster = Cluster(nodes=2, cpus=1, memory="512MiB")
for node, core in zip(cluster.nodes, cores):
    cluster.wrappers[node] = ["taskset", "-c", core]
os.sched_setaffinity(0, cores[2:])
with cluster:
    mallory = tenant(cluster, "mallory", "--max-threads", 1, "--max-memory", "32MiB", "--stores", "none" if CONTROL else shared.as_uri())
    cluster.detach(program, "--", "rest", config=mallory)
    stores = {"inputs": [{"name": str(number), "url": shared.as_uri() + "/"} for number in range(16)]}
    submission = {"name": "ordinary", "program": digest_of(cluster, program), "ranks": 1, "stores": stores}
    bystander = cluster.detach("-n", 2, "sha256sum", "--", "/dev/zero", config=tenant(cluster, "other"))
    time.sleep(3)
    watch, began, before = MemoryWatch(cluster, cluster.nodes, 2000), time.time(), cpu_s()
    for _ in range(64):
        threading.Thread(target=keep_submitting, daemon=True).start()
    until(lambda: lapses() or watch.killed, 60)
    cpus = (cpu_s() - before) / (time.time() - began)
    verdict(not lapses() and cpus > 0.9 and max(watch.peaks.values()) < 512,
            f"in {time.time() - began:.0f} s, {lapses()} leases lapsed, and the other tenant had {cpus:.2f} of the 2 CPUs; peaks in MiB: {watch.peaks}")
