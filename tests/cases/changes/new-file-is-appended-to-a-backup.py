#!/usr/bin/env python3
"""A job removes an empty file that has a hard link in a backup, and starts a new one with `>>`. The backup must stay empty.

CONTROL=1 gives the old file a line.
"""
import os

from rig import SCRATCH, Cluster, verdict

work, backup, old = SCRATCH / "work", SCRATCH / "backup", "old\n" if os.environ.get("CONTROL") else ""
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
backup.write_text(old)
os.link(backup, work / "hits")
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "sh", "--", "-c", "rm hits; echo new >> hits", cwd=work)
verdict((status, backup.read_text(), (work / "hits").read_text()) == (0, old, "new\n"), f"run gave {status} and {err!r}, and the backup has {backup.read_text()!r}")
