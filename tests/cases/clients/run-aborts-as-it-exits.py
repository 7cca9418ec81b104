#!/usr/bin/env python3
"""The thread that listens for a job's requests for files gets no CPU until `run` exits, and only then dials. `run` must exit with the job's status."""
import os
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, missed, verdict

library, held_up, project = SCRATCH / "late-dialler.so", SCRATCH / "held-up", SCRATCH / "project"
project.mkdir()
subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("late-dialler.c"), "-o", library], check=True)
with Cluster(nodes=2) as cluster:
    os.environ |= {"LD_PRELOAD": str(library), "HELD_UP": str(held_up)}
    status, out, err = cluster.call("run", "--with=sleep", "sh", "--", "-c", "sleep 3; printf done; exit 7", cwd=project, limit=120)
held_up.exists() or missed("no other thread dialled")
verdict((status, out) == (7, "done"), f"run gave {status}, printed {out!r} and said {err!r}")
