#!/usr/bin/env python3
"""The user has `current -> results`. A job writes a file there and makes the very same link. Afterwards `current` shows only that file."""
from client_rig import CONTROL, PROJECT, write
from rig import Cluster, cannot_tell, verdict

write({"results/old.csv": "1\n"})
(PROJECT / "current").symlink_to("results")
script = "mkdir -p results; echo 2 > results/new.csv" + ("" if CONTROL else "; ln -sfn results current")
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "--overwrite", "--with=mkdir", "--with=ln", "bash", "--", "-c", script, cwd=PROJECT)
if status:
    cannot_tell(err)
seen = sorted(it.name for it in PROJECT.glob("current/*"))
verdict(seen == ["new.csv", "old.csv"], f"current/ has {seen}, and run said {err!r}")
