#!/usr/bin/env python3
# Needs root.
"""Jobs print more than a full disk's reserve admits. With any one of three controllers' disks full, they must end. With two full, a job must wait and
say why, even once it is being cancelled, and deliver its whole file when there is room again. The disks are tmpfs."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

program = build(Path(__file__).with_name("jobs.c"))
cluster, heads, mounted = Cluster(nodes=2, heads=3), ["head0", "head1", "head2"], []


def fill(head):
    subprocess.run(["dd", "if=/dev/zero", f"of={cluster.folder / head}/filler", "bs=64k"], stderr=subprocess.DEVNULL)


def empty(head):
    (cluster.folder / head / "filler").unlink()


def run_with(what):
    status, out, err = cluster.call("run", "--overwrite", program, "--", "file", 1, limit=60)
    if (status, out) != (0, "before\nafter\n"):
        verdict(False, f"with {what} full, a job had status {status}. {err.strip()}")


try:
    for head in heads:
        (cluster.folder / head).mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", cluster.folder / head]).returncode:
            cannot_tell("cannot mount a tmpfs")
        mounted.append(cluster.folder / head)
    with cluster, ThreadPoolExecutor() as pool:
        job = cluster.detach(program, "--", "file-and-wait", 2)
        until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
        link = cluster.call("dashboard")[1]
        leader = heads[next(i for i, url in enumerate(cluster.urls) if link.startswith(url))]
        follower = next(head for head in heads if head != leader)
        fill(follower)
        run_with("a follower's disk")
        empty(follower), fill(leader)
        run_with("the leader's disk")

        fill(follower)
        pool.submit(cluster.call, "cancel", job)
        why = lambda: next((it["waiting"] or "" for it in cluster.listing("jobs") if it["id"] == job), "")
        is_said, said = until(lambda: "cannot be stored" in why(), 30), why()
        empty(follower)
        cluster.call("wait", job)
        status, _, err = cluster.call("fetch", job, "--output-dir", "cancelled")
        size = sum(file.stat().st_size for file in (SCRATCH / "cancelled").glob("result.dat"))
        verdict(is_said and status == 0 and size > 2 << 20, f"with two disks full the job said {said!r}. Then fetch had status {status}, and got {size} bytes. {err.strip()}")
finally:
    for folder in mounted:
        subprocess.run(["umount", "-l", folder])
