#!/usr/bin/env python3
"""A job moves the user's only copy of a file to /tmp, adds to it or links it there, and fails before it moves it back. A copy must be left.

CONTROL=1 leaves it unchanged in /tmp.
"""
import os

from rig import SCRATCH, Cluster, verdict

scratch, lost = f"/tmp/{SCRATCH.name}-copy", {}
with Cluster(nodes=2, cpus=1) as cluster:
    for name, step in {"append": f"echo more >> {scratch}", "link": f"ln {scratch} {scratch}.bak"}.items():
        work = SCRATCH / name
        work.mkdir()
        (work / "reads").write_text("only copy\n")
        script = f"mv reads {scratch}; {'true' if os.environ.get('CONTROL') else step}; false; mv {scratch} reads"
        status, _, err = cluster.call("run", "sh", "--", "-ec", script, cwd=work)
        if not any(it.is_file() and "only copy" in it.read_text() for it in work.rglob("*")):
            lost[name] = status, err
verdict(not lost, f"no copy is left after: {lost}")
