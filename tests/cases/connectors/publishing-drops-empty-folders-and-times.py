#!/usr/bin/env python3
"""A job publishes a file with an old time, and empty folders, of which one is hidden and one has the name of the user's file.

The folders were left out, and each file had the time of its publishing, so an index could look older than its data.
"""
from connector_rig import SHARED, allowing

# isort: split
from rig import Cluster, verdict

(out := SHARED / "out").mkdir()
(out / "notes").write_text("mine")
with allowing(Cluster()) as cluster:
    script = "mkdir -p run/logs notes .ssh; mkdir -m700 private; touch -d @1000000000 data"
    status, _, err = cluster.call("run", "--with=mkdir", "--with=touch", f"--output={out.as_uri()}/", "bash", "--", "-c", script)
folders = sorted(str(it.relative_to(out)) for it in out.rglob("*") if it.is_dir() and it.name != ".tidewater-marks")
if (status, folders) != (0, ["_.ssh", "notes.thread-0", "private", "run", "run/logs"]):
    verdict(False, f"the job gave {status} and {err!r}, and published the folders {folders}")
mode, modified = (out / "private").stat().st_mode & 0o777, (out / "data").stat().st_mtime
verdict((mode, modified) == (0o700, 1e9), f"the private folder has the mode {mode:o}, and the file the time {modified}")
