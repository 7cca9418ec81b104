#!/usr/bin/env python3
# Expected to fail.
"""docs/MPI.md says: "Waiting for a rank that has ended is an error, and not a hang." Here every rank but 0 has exited. A named
MPI_Recv fails as promised, but MPI_ANY_SOURCE, MPI_Waitany and a loop of MPI_Test hang for ever, and so does a
plain MPI_Waitall for named ranks in a program that merely links MPI_Issend.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = pathlib.Path(__file__).with_name("waiting.c")
synchronous = build(source, "-DSYNCHRONOUS").rename(SCRATCH / "synchronous")
plain = build(source)
with Cluster(nodes=2) as cluster:
    for how in ("named", "waitall"):
        status, _, err = cluster.call("run", "-n", 3, plain, "--", how)
        if not status:
            cannot_tell(f"`{how}` did not fail either: {status} {err}")

    jobs = {how: cluster.detach("-n", 3, plain, "--", how) for how in ("any-source", "waitany", "test")}
    jobs["waitall with Issend linked"] = cluster.detach("-n", 3, synchronous, "--", "waitall")
    deadline = time.time() + int(os.environ.get("PATIENCE", 45))
    hung = [how for how, job in jobs.items() if cluster.call("wait", job, limit=max(2, deadline - time.time()))[0] is None]
    verdict(not hung, f"rank 0 still waits for ranks that have ended: {', '.join(hung)}" if hung else "every wait ended")
