#!/usr/bin/env python3
"""Two nodes of one machine share memory for a job's mail. The controller is paused for longer than an idle link is kept, so both workers are stopped.
The memory must not be taken from under them, since a worker that touches it then is killed.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("volley.c"))
cluster = Cluster(nodes=3)
command = cluster.commands["node1"]
command[command.index("--machine") + 1] = "node0"
with cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program)
    until(lambda: [it["state"] for it in cluster.listing("threads", job)] == ["running"] * 2, 30) or cannot_tell("the job did not start")

    def shared_bytes():
        sizes = 0
        for path in Path(f"/proc/{cluster.running['node0'].pid}/fd").iterdir():
            try:
                sizes += path.stat().st_size * ("tidewater-link" in os.readlink(path))
            except OSError:
                pass
        return sizes

    def link():
        for rank in 0, 1:
            cluster.call("move", job, "--to", f"node{rank}", "--thread", rank)
        return until(shared_bytes, 5)

    until(link, 60) or cannot_tell("the nodes share no memory")
    cluster.signal(signal.SIGSTOP, "head0")
    is_revoked = until(lambda: not shared_bytes(), 45)
    cluster.signal(signal.SIGCONT, "head0")
    verdict(not is_revoked, f"the memory was {'taken' if is_revoked else 'kept'} while the workers were stopped")
