#!/usr/bin/env python3
"""A job writes until its tenant's storage is used up. It must get EDQUOT with a notice, read back what it wrote, and have room
again as soon as it deletes that, although it is never checkpointed by the clock."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from large_files import PROGRAM
from rig import SCRATCH, Cluster, verdict

with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "add", "lab", "--max-storage", "150MiB")
    status, out, err = cluster.call("run", "--tenant", "lab", "--checkpoint-every", "never", PROGRAM, "--", "fill", 120)
found = re.match(r"EDQUOT after (\d+) MiB\ndone", out)
is_right = status == 0 and found and 150 <= int(found[1]) <= 200 and (SCRATCH / "out").stat().st_size == 120 << 20
verdict(is_right and "--max-storage" in err, f"status {status}: {out!r} {err!r}")
