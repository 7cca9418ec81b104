#!/usr/bin/env python3
"""A job renames a folder with a sparse terabyte in it, and then fails. The file must have its new name, and be neither sent nor copied."""
from change_rig import WORK, write
from rig import Cluster, verdict

write({"raw/reads": ""})
with open(WORK / "raw/reads", "r+b") as file:
    file.truncate(1 << 40)
before = (WORK / "raw/reads").stat()
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "bash", "--", "-ec", "mv raw done; chmod 600 done/reads; exit 3", cwd=WORK)
found = {str(it.relative_to(WORK)): (it.stat().st_ino, it.stat().st_mode & 0o777) for it in WORK.glob("*/*")}
verdict((status, found) == (3, {"done/reads": (before.st_ino, 0o600)}) and not (WORK / "raw").exists(), f"run gave {status} and {err!r}, and left {found}")
