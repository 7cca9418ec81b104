#!/usr/bin/env python3
"""A parent reads from silent children that have retired on other nodes. Its node still has their places, so its questions go astray.
It should hear at once that they have ended, and not after 10 s for each. No fault. A replay meets the same wait by a race."""
from pathlib import Path

from rig import Cluster, build, verdict

with Cluster(nodes=3, cpus=1) as cluster:
    status, out, err = cluster.call("run", build(Path(__file__).with_name("late-reader.c")), limit=150)
verdict(status == 0 and int(out.split()[-1]) < 9, f"status {status}, and the reads took {out.split()[-1:]} s {err.strip()}")
