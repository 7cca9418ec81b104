#!/usr/bin/env python3
"""A job is told if its removal, rename or change of mode of a `file://` input in its working folder does not come back, and only then."""

import os

from stores_rig import SCRATCH, SHARED, Cluster, allowing, demand, verdict

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
SCRIPTS = [
    ("rm data/a", True),
    ("mv data/a b", True),
    ("chmod 600 data/a", True),
    ("cat data/a > b", False),
    ("echo new > data/a", False),
]
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    for nth, (script, is_dropped) in enumerate(SCRIPTS):
        data = SHARED / f"work-{nth}/data"
        data.mkdir(parents=True)
        (data / "a").write_text("old\n")
        status, _, err = cluster.call(
            "run",
            f"--input={data.as_uri()}/",
            "sh",
            "--",
            "-c",
            script,
            cwd=data.parent,
        )
        # A rewrite is saved beside the input: see second-run-in-a-remote-folder-fails.py.
        wanted = (125, ["new\n", "old\n"]) if "> data" in script else (0, ["old\n"])
        left = sorted(it.read_text() for it in data.iterdir())
        demand(
            (status, left) == wanted
            and (f"{data}/a stays as it is" in err) == is_dropped,
            f"`{script}` gave {status} and {err!r}, and left {left}",
        )
verdict(True, "each dropped change was named")
