#!/usr/bin/env python3
"""In a job that recovers as a whole, as MPI jobs do, rank 0 has exited and its file is stored: `fetch` gets it. Then the other rank's
node is killed, and the job is cancelled soon after. The stored file must still be there."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "finished-rank.c")
with Cluster(nodes=3) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "job", "--checkpoint-every", "10m", program)

    def fetches(folder):
        status, _, err = cluster.call("fetch", job, "--output-dir", folder)
        return (SCRATCH / folder / "result").exists(), status, err

    if not until(lambda: fetches("before")[0], 60):
        cannot_tell("rank 0 did not deliver its file")
    threads = {thread["id"]: thread for thread in cluster.listing("threads", job)}
    victim = next(node for node in cluster.nodes if node != threads.get(0, {}).get("node"))
    cluster.call("move", job, "--thread", 1, "--to", victim)
    cluster.kill(victim)
    if not until(lambda: any(it["id"] == 1 and it["node"] not in (None, victim) for it in cluster.listing("threads", job)), 30):
        cannot_tell("rank 1 was not restored")
    time.sleep(1)
    if cluster.call("cancel", job)[0] != 0:
        cannot_tell("the job could not be cancelled")
    found, status, err = fetches("after")
verdict(found and status == 0, "the file is still there" if found else f"the file that was fetched before is gone; fetch exits {status} and says {err!r}")
