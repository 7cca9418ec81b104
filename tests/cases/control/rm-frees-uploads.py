#!/usr/bin/env python3
"""Removing a job frees its uploads at once, and they leave the disk soon after. One that a running job uses must stay."""
import os

from rig import SCRATCH, Cluster, cannot_tell, until, verdict

with Cluster(nodes=2) as cluster:
    def stored_mib():
        return next(it["storage_bytes"] for it in cluster.listing("tenant", "list") if it["name"] == "lab") >> 20

    def on_disk():
        return {len(it) >> 20 for it in inputs.values()} & {size >> 20 for size in map(size_of, (cluster.folder / "head0").rglob("*"))}

    def size_of(path):
        try:
            return path.stat().st_size
        except FileNotFoundError:
            return 0

    inputs, lab = {"shared": os.urandom(11 << 20), "own": os.urandom(23 << 20), "next": os.urandom(25 << 20)}, SCRATCH / "lab.toml"
    for name, contents in inputs.items():
        (SCRATCH / name).write_bytes(contents)
    cluster.call("tenant", "add", "lab", "--max-storage", "50MiB")
    lab.write_text(cluster.call("tenant", "token", "lab", "--config")[1])
    ended = cluster.detach("--input=shared", "--input=own", "true", config=lab)
    running = cluster.detach("--input=shared", "sleep", "--", 1000, config=lab)
    cluster.call("wait", ended)
    before = stored_mib()
    on_disk() == {11, 23} or cannot_tell(f"the disk has {on_disk()}")
    cluster.call("rm", ended, config=lab)
    freed = before - stored_mib()
    if freed not in (23, 24):
        verdict(False, f"rm freed {freed} MiB, and not 23")
    if not until(lambda: on_disk() == {11}, 90):
        verdict(False, f"the disk still has files of {on_disk()} MiB")
    status, out, err = cluster.call("run", "--input=shared", "--input=next", "wc", "--", "-c", "shared", "next", config=lab)
    if status != 0 or str(36 << 20) not in out:
        verdict(False, f"the next job had status {status}: {err[-200:]!r}")
    cluster.call("cancel", running)
    cluster.call("wait", running)
    cluster.call("rm", *(it["id"] for it in cluster.listing("jobs")), config=lab)
    cluster.kill("head0")
    cluster.start("head0")
    verdict(stored_mib() == 0, f"with no job left, the tenant stores {stored_mib()} MiB")
