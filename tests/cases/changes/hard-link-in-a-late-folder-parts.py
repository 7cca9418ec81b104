#!/usr/bin/env python3
"""A job writes a file, and then reads its other hard link, in a folder that is listed late. It must read the new text, or fail."""
import os

from change_rig import WORK, write
from rig import Cluster, verdict

write({"a": "old\n"} | {f"big/{nth}": "" for nth in range(3000)})
os.link(WORK / "a", WORK / "big/b")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "bash", "--", "-ec", "echo new > a; cat big/b", cwd=WORK)
verdict(out == "new\n" or (status == 125 and "hard links" in err), f"run gave {status}, {out!r} and {err!r}")
