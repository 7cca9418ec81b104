#!/usr/bin/env python3
"""A job publishes `a_b`, and a file with a tab in place of the `_`. The first must keep its name, and a notice must say what became of the second."""
from stores_rig import SHARED, Cluster, allowing, verdict

with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    ran = cluster.call("run", f"--output={SHARED.as_uri()}/out/", "sh", "--", "-c", "echo plain > a_b; echo odd > 'a\tb'")
found = {it.name: it.read_text() for it in (SHARED / "out").iterdir()}
verdict(ran[0] == 125 or (found.get("a_b") == "plain\n" and len(found) == 2 and ran[2]), f"run gave {ran}, and the folder has {found}")
