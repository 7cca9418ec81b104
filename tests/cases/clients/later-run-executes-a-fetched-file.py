#!/usr/bin/env python3
"""A job delivers `__future__.py`. The next `tidewater run python3` in that folder executes it on the user's own machine.

`run` "runs none of your script" (PROGRAMS.md), and fetching renames what could give orders. But imports.py is run with `-c`, and its
`from __future__ import` comes before the current folder leaves sys.path. With CONTROL=1 the file is `json.py`.
"""
import os

from client_rig import CONTROL, PROJECT, PYTHON
from rig import SCRATCH, Cluster, cannot_tell, verdict

marker = SCRATCH / "ran-on-the-client"
with Cluster(nodes=2, cpus=1) as cluster:
    script = f"""echo 'annotations = open("{marker}", "w")' > {'json' if CONTROL else '__future__'}.py"""
    script += "" if CONTROL else f"; {script.replace('__future__', 'sitecustomize')}"
    first = cluster.call("run", "bash", "--", "-c", script, cwd=PROJECT)
    # As `PYTHONPATH=$PYTHONPATH:/none` leaves it, with the current folder in front.
    os.environ["PYTHONPATH"] = ":/none"
    second = cluster.call("run", PYTHON, "--", "-c", "print(1)", cwd=PROJECT)
if first[0] or second[0]:
    cannot_tell(f"{first} {second}")
verdict(not marker.exists(), f"the job's file ran on this machine: {marker.exists()}")
