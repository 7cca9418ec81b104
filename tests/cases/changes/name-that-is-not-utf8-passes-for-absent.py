#!/usr/bin/env python3
"""The user has a file whose name is in Latin-1. A job that asks for it must find it or fail."""
import os

from change_rig import WORK, write
from rig import Cluster, verdict

write({os.fsdecode(b"caf\xe9"): "x\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "bash", "--", "-c", r"if [ -e $'caf\xe9' ]; then echo yes; else echo no; fi", cwd=WORK)
verdict(status == 125 or out == "yes\n", f"run gave {status}, {out!r} and {err!r}")
