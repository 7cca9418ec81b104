#!/usr/bin/env python3
# Needs root.
"""A tenant within all its quotas runs a job with a large input, and the job ends. Its input gives way when another tenant's checkpoint needs the nodes' disks.
The nodes' folders are small file systems in mount namespaces of their own.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


program = build(HERE / "ordinary.c")
cluster = Cluster(nodes=2)
for node in cluster.nodes:
    (cluster.folder / node).mkdir()
    mount = 'mount -t tmpfs -o size=256m tmpfs "$0" && exec "$@"'
    cluster.wrappers[node] = ["unshare", "--mount", *(["--map-root-user"] if os.getuid() else []), "sh", "-c", mount, cluster.folder / node]
with cluster:
    first = tenant(cluster, "first", "--max-threads", 2, "--max-memory", "16MiB", "--max-storage", "256MiB")
    other = tenant(cluster, "other")
    work = ["run", program, "--", "take", 130, "checkpoint"]
    if cluster.call(*work, config=other)[0] != 0:
        cannot_tell("the other tenant's job fails even alone")

    (SCRATCH / "large").write_bytes(os.urandom(1 << 20) * 160)
    job = cluster.detach("--input", SCRATCH / "large", program, "--", "say", "here", "rest", config=first)
    until(lambda: "here" in cluster.call("logs", job)[1], 40)
    for node in cluster.nodes:
        cluster.call("move", job, "--to", node)
    cluster.call("cancel", job)

    status, _, err = cluster.call(*work, config=other, limit=60)
    outcome = "had not returned after 60 s" if status is None else f"ended with {status}"
    verdict(status == 0, f"with no job of the first tenant left, the other's checkpoint {outcome} {err.strip()}")
