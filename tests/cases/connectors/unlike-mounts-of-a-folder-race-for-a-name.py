#!/usr/bin/env python3
"""Two arrays with different indices publish at once in one folder, which two FUSE servers show.

Nothing tells a node that they show the same, and yet no result may be lost. With CONTROL=1 both use one path.
"""
# Needs root.
from connector_rig import CONTROL, SHARED, allowing, mounted

# isort: split
import time

from rig import SCRATCH, Cluster, cannot_tell, verdict

FILES = 400
backing = SCRATCH / "backing"
with mounted(backing, SHARED / "run7"), mounted(backing, SHARED / "current"), allowing(Cluster(nodes=2, cpus=1)) as cluster:
    script = f"for n in {{1..{FILES}}}; do echo $TIDEWATER_INDEX > r$n; done; until (( EPOCHSECONDS > {int(time.time()) + 3} )); do sleep 0.01; done"
    jobs = [cluster.detach(f"--array={index}", "--with=sleep", f"--output={SHARED.as_uri()}/{folder}/", "bash", "--", "-c", script)
            for index, folder in enumerate(["run7", "run7" if CONTROL else "current"])]
    if any(cluster.call("wait", job, limit=300)[0] != 0 for job in jobs):
        cannot_tell("a job failed")
found = len(list(backing.glob("r*")))
verdict(found == 2 * FILES, f"both succeeded, and the folder has {found} of {2 * FILES} files")
