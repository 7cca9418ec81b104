#!/usr/bin/env python3
"""Each call that makes, changes or removes a file must move the times that it moves on a tmpfs, and no others, whether the job or its user made the file."""
import subprocess
import tempfile
from itertools import zip_longest
from pathlib import Path

from rig import SCRATCH, Cluster, build, verdict

program = build(Path(__file__).with_name("dates.c"))
with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    wanted = subprocess.check_output([program], cwd=folder, text=True).splitlines()
differences = []
with Cluster(nodes=2, cpus=1) as cluster:
    for maker in ["job", "user"]:
        (SCRATCH / maker).mkdir()
        if maker == "user":
            subprocess.run([program, "prepare"], cwd=SCRATCH / maker, check=True)
        _, out, _ = cluster.call("run", program, cwd=SCRATCH / maker, limit=200)
        differences += [(maker, *pair) for pair in zip_longest(out.splitlines(), wanted) if pair[0] != pair[1]]
print(*differences, sep="\n")
verdict(not differences, f"{len(differences)} of {2 * len(wanted)} calls differ, with the job's line first: {differences[:1]}")
