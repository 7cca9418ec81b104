#!/usr/bin/env python3
"""An output folder on a local disk is moved by a copy that keeps no extended attributes, as `rsync -a`, `tar` and `cp -rp` do. One more task is then run.

It must leave task 0's result, since a task replaces "never what another index did" (STORES.md). With CONTROL=1 the attributes are kept.
"""
import subprocess

from rig import Cluster, cannot_tell, verdict
from store_rig import CONTROL, SHARED, allowing

with allowing(Cluster(nodes=2)) as cluster:
    for indices in "0-2%1", "3":
        status, _, err = cluster.call("run", f"--array={indices}", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", "echo $TIDEWATER_INDEX > result")
        if status:
            cannot_tell(err)
        subprocess.run(f"cp {'-a' if CONTROL else '-rp'} out new; rm -r out; mv new out", shell=True, cwd=SHARED, check=True)
found = {it.name: it.read_text().strip() for it in sorted((SHARED / "out").glob("res*"))}
verdict(len(found) == 4, f"the folder has {found}")
