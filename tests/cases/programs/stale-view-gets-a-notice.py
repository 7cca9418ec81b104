#!/usr/bin/env python3
"""A private view that misses a change of its file must not do so in silence."""
from pathlib import Path

from as_job import natively
from rig import Cluster, build, verdict

program, silent = build(Path(__file__).with_name("corners.c")), {}
with Cluster(nodes=2, cpus=1) as cluster:
    for corner in ["much-stored-view", "private-view-beside-a-shared-one"]:
        found = cluster.call("run", program, "--", corner)
        if found != natively([program, corner]) and not (found[0] == 0 and "a mapping is a copy" in found[2]):
            silent[corner] = found
verdict(not silent, f"these went stale with no notice: {silent}")
