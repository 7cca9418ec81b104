#!/usr/bin/env python3
# Needs root.
"""A job finds an input in a shared folder empty. Its user fills that file from another machine, and runs the job again at once.

The second job should read the new contents (D1, D3), as `cat` on the node does. But a folder's listing only asks for attributes,
which a network file system caches until the file is opened. The size stays 0, so nothing is fetched or checked, and the job
succeeds on an empty file. CONTROL=1 names the file itself, whose listing opens it.
"""
# Expected to fail.
from network_folder import mounted

# isort: split
from rig import SCRATCH, Cluster, verdict
from store_rig import CONTROL, SHARED, allowing

server = SCRATCH / "server"
with mounted(server, SHARED, cache_seconds=60), allowing(Cluster(nodes=2)) as cluster:
    (server / "reads").mkdir()
    (server / "reads/a.fq").touch()
    url, name = ("reads/a.fq", "a.fq") if CONTROL else ("reads/", "reads/a.fq")
    words = "run", f"--input={SHARED.as_uri()}/{url}", "cat", "--", name
    cluster.call(*words)
    (server / "reads/a.fq").write_text("ACGT\n")
    status, out, err = cluster.call(*words)
    on_node = (SHARED / "reads/a.fq").read_text()
verdict((status, out) == (0, on_node), f"on the node the file reads {on_node!r}, and the job gave {status}, {out!r} and {err!r}")
