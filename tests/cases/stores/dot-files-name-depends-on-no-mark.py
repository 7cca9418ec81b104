#!/usr/bin/env python3
"""A job publishes dot files in a new folder, and again once that has been copied without its attributes. They must get the same names."""
import shutil
import subprocess

from stores_rig import SHARED, Cluster, allowing, demand, verdict

with allowing(Cluster()) as cluster:
    for text in "old", "new":
        script = f"mkdir d; for it in .done d/.done d/.envrc; do printf {text} > $it; done"
        status, _, err = cluster.call("run", f"--output={SHARED.as_uri()}/out/", "--with=mkdir", "bash", "--", "-c", script)
        found = {str(it.relative_to(SHARED / "out")): it.read_text() for it in SHARED.rglob("*") if it.is_file() and ".tidewater-" not in str(it)}
        demand((status, found) == (0, dict.fromkeys([".done", "d/.done", "d/_.envrc"], text)), f"run gave {status} and {err!r}, and published {found}")
        subprocess.run(["cp", "-r", "out", "copy"], cwd=SHARED, check=True)
        shutil.rmtree(SHARED / "out")
        (SHARED / "copy").rename(SHARED / "out")
verdict(True, "the names were the same in a copy of the folder")
