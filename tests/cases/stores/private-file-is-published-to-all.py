#!/usr/bin/env python3
"""Files and folders that are published in a shared folder keep their modes, less the nodes' umask and any set-id bit."""
import os

from stores_rig import SHARED, Cluster, allowing, expect, verdict

SCRIPT = """mkdir -p open/closed/inner theirs; chmod 700 open/closed theirs
for name in plain secret tool open/closed/inner/file theirs/file; do echo > $name; done
chmod 600 secret; chmod 4777 tool"""
WANTED = {"plain": "644", "secret": "600", "tool": "755", "theirs": "750", "theirs/file": "644",
          "open": "755", "open/closed": "700", "open/closed/inner": "755", "open/closed/inner/file": "644"}

os.umask(0o022)
(SHARED / "theirs").mkdir(0o750)
with allowing(Cluster()) as cluster:
    expect(cluster, [f"--output={SHARED.as_uri()}", "--with=mkdir", "--with=chmod", "bash", "--", "-ec", SCRIPT], 0)
found = {str(path.relative_to(SHARED)): f"{path.stat().st_mode & 0o7777:o}" for path in SHARED.rglob("*")}
verdict(found == WANTED, f"the modes are {found}")
