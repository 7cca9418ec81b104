#!/usr/bin/env python3
"""A job renames one of the user's files, who changes it before fetching into another folder. The result cannot be made, so that fetch must fail."""
from change_rig import HOME, WORK, texts, write
from rig import Cluster, verdict

write({"draft": "old\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--input=.", "mv", "--", "draft", "result", cwd=WORK)
    cluster.call("wait", job)
    write({"draft": "edited\n"})
    fetched = cluster.call("fetch", job, "--output-dir", HOME / "copies", cwd=WORK)
found = texts(HOME / "copies")
verdict(fetched[0] == 125 or found == {"result": "old\n"}, f"fetch gave {fetched}, and the folder has {found}")
