#!/usr/bin/env python3
"""A link to a `file://` input by its path arrives as a link. One to the file beside it, which the job could not read, does not."""
import os

from stores_rig import SCRATCH, SHARED, Cluster, allowing, verdict

work = SCRATCH / "work"
for folder in work, SHARED / "index":
    folder.mkdir()
for name in "genome", "index/part", "other":
    (SHARED / name).write_text("ACGT\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    script = f"ln -s {SHARED}/genome a; ln -s {SHARED}/index/part b; ln -s {SHARED}/other c"
    got = cluster.call("run", f"--input={SHARED.as_uri()}/genome", f"--input={SHARED.as_uri()}/index/", "sh", "--", "-c", script, cwd=work)
links = {it.name: it.readlink() for it in work.iterdir()}
verdict(links == {"a": SHARED / "genome", "b": SHARED / "index/part"}, f"run gave {got}, and left {links}")
