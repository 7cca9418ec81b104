#!/usr/bin/env python3
# Expected to fail.
"""In a job that recovers as a whole, rank 1 has exited, and `fetch` gives its whole file. Then rank 0's node crashes, and the job is cancelled while it replays.
`fetch` should still give the whole file. Instead it gives an empty or shorter one, with status 0, because the revived rank voids what it had delivered.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "finished-file.c")
with Cluster(nodes=3, cpus=1) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "job", "--checkpoint-every", "10m", program)

    def fetch(name):
        folder = SCRATCH / name
        folder.mkdir(exist_ok=True)
        status, _, err = cluster.call("fetch", job, cwd=folder)
        files = [path.read_text() for path in folder.rglob("result.txt*")]
        return status, max((len(text.splitlines()) for text in files), default=None), err.strip()

    def states():
        return [thread["state"] for thread in cluster.listing("threads", job)]

    if not until(lambda: states()[1:] == ["exited"], 90) or fetch("before")[1] != 20:
        cannot_tell(f"rank 1 did not deliver its file: {fetch('before')}")
    node = cluster.listing("threads", job)[0]["node"]
    cluster.kill(node)
    cluster.start(node)
    until(lambda: states()[1:] == ["running"], 15)
    cluster.call("cancel", job)
    cluster.call("wait", job)
    status, lines, err = fetch("after")
    verdict(lines == 20, f"the file had 20 lines. Now fetch gives status {status} and {lines} lines. {err}")
