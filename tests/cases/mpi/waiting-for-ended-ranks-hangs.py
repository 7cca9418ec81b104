#!/usr/bin/env python3
"""docs/MPI.md says: "Waiting for a rank that has ended is an error, and not a hang." Here every rank but 0 has exited. That must
hold for MPI_ANY_SOURCE, MPI_Waitany and loops of MPI_Test and MPI_Iprobe too, and in a program that links MPI_Issend.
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

    jobs = {how: cluster.detach("-n", 3, plain, "--", how) for how in ("any-source", "waitany", "test", "iprobe")}
    jobs["waitall with Issend linked"] = cluster.detach("-n", 3, synchronous, "--", "waitall")
    deadline = time.time() + int(os.environ.get("PATIENCE", 45))
    ends = {how: cluster.call("wait", job, limit=max(2, deadline - time.time()))[0] for how, job in jobs.items()}
    wrong = [how for how, job in jobs.items() if not ends[how] or "has ended" not in cluster.call("logs", job)[2]]
    verdict(not wrong, f"rank 0 was not told that its ranks have ended: {', '.join(wrong)}" if wrong else "every wait ended with an error")
