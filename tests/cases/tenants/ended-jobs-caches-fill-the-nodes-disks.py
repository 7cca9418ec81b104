#!/usr/bin/env python3
# Needs root.
"""A tenant with a quota of one thread and 16 MiB of storage runs short jobs one after another. Each reads a 200 MiB input twice from a shared folder.

A node's caches keep within a quarter of its free disk, though each job may have 256 MiB (D4), and only one job runs at a time.
Instead each ended job keeps its 200 MiB for 30 s, the caches take a node's whole disk, and they do not give way to another tenant's checkpoint.
The nodes' folders are file systems of 1 GiB, in mount namespaces of their own. With CONTROL=1 the jobs are tasks of one array, which share a cache.
"""
# Expected to fail.
import os
import threading
import time

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict
from tenants_rig import CONTROL, MIB, ORDINARY, tenant

program, shared = build(ORDINARY), SCRATCH / "shared"
shared.mkdir()
(shared / "index").write_bytes(os.urandom(MIB) * 200)
cluster = Cluster(nodes=2, cpus=1)
for node in cluster.nodes:
    (cluster.folder / node).mkdir()
    cluster.wrappers[node] = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=1g tmpfs "$0" && exec "$@"', cluster.folder / node]


def free_mib() -> list[int]:
    disks = [os.statvfs(f"/proc/{cluster.running[node].pid}/root{cluster.folder / node}") for node in cluster.nodes]
    return [disk.f_bavail * disk.f_frsize // MIB for disk in disks]


def keep_reading() -> None:
    job = ["--input", f"{shared.as_uri()}/index", "cksum", "--", "index", "index"]
    if CONTROL:
        cluster.detach("--array", "1-1000", *job, config=lab)
    while not CONTROL and not done.is_set():
        cluster.call("run", *job, config=lab, limit=20)


with cluster:
    lab = tenant(cluster, "lab", "--max-threads", 1, "--max-memory", "64MiB", "--max-storage", "16MiB", "--stores", shared.as_uri())
    other, done = tenant(cluster, "other"), threading.Event()
    work = ["run", "dd", "--", "if=/dev/urandom", "of=/tmp/scratch", "bs=1M", "count=100"]
    if cluster.call(*work, config=other)[0] != 0:
        cannot_tell("the other tenant's job fails even alone")
    reader = threading.Thread(target=keep_reading, daemon=True)
    reader.start()
    until(lambda: min(free_mib()) < 50, 20)
    free, (status, _, err) = free_mib(), cluster.call(*work, config=other, limit=30)
    began = time.time()
    saved = cluster.call("run", program, "--", "take", 130, "checkpoint", config=other, limit=15)[0]
    done.set()
    reader.join()
    verdict(min(free) > 400 and status == saved == 0, f"the nodes' disks had {free} MiB of 1,024 free; the other tenant's job that writes 100 MiB gave {status} "
            f"{err.strip()[:300]!r}, and one that checkpoints 130 MiB gave {saved} after {time.time() - began:.0f} s")
