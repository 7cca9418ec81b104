#!/usr/bin/env python3
# Needs root.
"""A user runs `tidewater fetch JOB && tidewater rm JOB`, as the help suggests, in a network folder that is over its quota.

Such a folder reports the error only at `close` or `fsync`, and `cp` fails there. `fetch` should too (C7, C2). It checks neither,
prints the path and exits with 0. The file has none of its bytes, and `rm` then deletes the only copy.
CONTROL=1 leaves the folder its room.
"""
# Expected to fail.
from network_folder import mounted

# isort: split
from client_rig import CONTROL, native
from rig import SCRATCH, Cluster, cannot_tell, verdict

with Cluster(nodes=2) as cluster, mounted(SCRATCH / "server", SCRATCH / "home") as home:
    job = cluster.detach("bash", "--", "-c", "echo 42 > result.txt")
    cluster.call("wait", job)
    if not CONTROL:
        (SCRATCH / "server.full").touch()
        if native("cp", cluster.config, home / "other")[0] == 0:
            cannot_tell("cp does not notice the quota either")
    status, out, err = cluster.call("fetch", job, cwd=home)
    stored = [path.read_bytes() for path in SCRATCH.glob("server/result.txt")]
verdict((status, stored) == ((0, [b"42\n"]) if CONTROL else (125, [])), f"fetch gave {status}, {out!r} and {err!r}, and the server has {stored}")
