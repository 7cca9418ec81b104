#!/usr/bin/env python3
# Expected to fail.
"""Twelve threads should be restored after their node restarts, however long their logs are. Each has about 31 MiB, which is within its bound.
The other holder must send all their logs in one reply, that reply is over the transport's limit of 256 MiB, and the restore is tried again for ever.
RANKS=7 is the control."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

ranks = int(os.environ.get("RANKS", 12))
program = build(Path(__file__).with_name("logged.c"))
with Cluster(nodes=2, cpus=2, memory="6GiB") as cluster:
    cluster.call("drain", "node1")  # It keeps the second copies, and runs nothing.
    job = cluster.detach("-n", ranks, "--checkpoint-every", "never", program, "--", 5_400_000, 600)
    until(lambda: cluster.call("logs", job)[1].count("logged") == ranks, 150) or cannot_tell("the job is too slow")
    threads = lambda: cluster.listing("threads", job)
    if any(it["checkpoint_age_s"] is not None for it in threads()):
        cannot_tell("a slow append brought on a checkpoint, which emptied the logs; run it again")
    cluster.kill("node0")
    cluster.start("node0")
    time.sleep(5)
    states = lambda: [it["state"] if it["epoch"] > 2 else "lost" for it in threads()]
    restored = until(lambda: states() == ["running"] * ranks, 45)
    print(*[line for line in cluster.log("node1").splitlines() if "ERROR" in line][-1:])
    verdict(restored, f"its threads are {set(states())}, and the job says: {cluster.listing('jobs')[0]['waiting']}")
