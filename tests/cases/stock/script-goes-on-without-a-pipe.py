#!/usr/bin/env python3
"""A script that needs a pipe must give its native answer. If the call failed, bash would go on with an empty value."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, cannot_tell, verdict

with Cluster(nodes=2) as cluster:
    plain, *others = (cluster.call("run", "bash", "--", "-c", f"{step}; echo $((x + 1))", limit=150)[:2]
                      for step in ["x=4", "x=$(echo 4)", "read x <<< 4"])
if plain != (0, "5\n"):
    cannot_tell(f"with no pipe, the status and the output were {plain}")
verdict(others == [plain, plain], f"5 is right, and the statuses and outputs were {others}")
