#!/usr/bin/env python3
# Needs root.
"""A job writes until three small disks are full. It must get ENOSPC with a notice, read back what it wrote, and have room
again as soon as it deletes that."""
import re
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from large_files import PROGRAM
from rig import SCRATCH, Cluster, verdict

cluster = Cluster(nodes=3)
with ExitStack() as mounts:
    for node, mib in zip(cluster.nodes, (200, 200, 500), strict=True):
        (cluster.folder / node).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", cluster.folder / node], check=True)
        mounts.callback(subprocess.run, ["umount", "-l", cluster.folder / node], check=False)
    with cluster:
        status, out, err = cluster.call("run", "--memory", "16MiB", PROGRAM, "--", "fill", 120)
found = re.match(r"ENOSPC after (\d+) MiB\ndone", out)
is_right = status == 0 and found and int(found[1]) >= 160 and (SCRATCH / "out").stat().st_size == 120 << 20
verdict(is_right and "disks are full" in err, f"status {status}: {out!r} {err!r}")
