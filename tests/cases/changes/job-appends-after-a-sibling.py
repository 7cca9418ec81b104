#!/usr/bin/env python3
"""Another job adds to a file after this one is submitted, and before it adds to it. Both parts must arrive."""
import os
import subprocess

from rig import BIN, SCRATCH, Cluster, verdict

folder = SCRATCH / "project"
folder.mkdir()
(folder / "notes").write_text("old\n")
with Cluster(nodes=2) as cluster:
    words = [BIN, "run", "sh", "--", "-c", "echo up; sleep 4; echo mine >> notes"]
    run = subprocess.Popen(words, cwd=folder, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    run.stdout.readline()
    with (folder / "notes").open("a") as notes:
        notes.write("theirs\n")
    status = run.wait(60)
notes = (folder / "notes").read_text()
verdict((status, notes) == (0, "old\ntheirs\nmine\n"), f"status {status}, and the file has {notes!r}")
