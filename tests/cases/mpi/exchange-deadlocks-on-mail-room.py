#!/usr/bin/env python3
"""Two ranks, each on a node of 1 GiB, trade 350 MiB by Irecv, Isend and Waitall; two more trade 100 MiB by Sendrecv
under a quota of 512 MiB. All the buffers fit, so each job must finish.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("exchange.c"))
with Cluster(nodes=2, memory="1GiB") as plain, Cluster(nodes=2) as limited:
    limited.call("tenant", "add", "small", "--max-memory", "512MiB")
    status, _, err = limited.call("run", "--tenant", "small", "-n", 2, program, "--", "sendrecv", 50)
    if status != 0:
        cannot_tell(f"even a small exchange failed: {err}")

    jobs = {
        "Irecv+Isend+Waitall of 350 MiB on nodes of 1 GiB": (plain, plain.detach("-n", 2, program, "--", "posted", 350)),
        "Sendrecv of 100 MiB under a quota of 512 MiB":
            (limited, limited.detach("--tenant", "small", "-n", 2, program, "--", "sendrecv", 100)),
    }
    deadline, hung = time.time() + int(os.environ.get("PATIENCE", 90)), []
    for name, (cluster, job) in jobs.items():
        status, _, _ = cluster.call("wait", job, limit=max(2, deadline - time.time()))
        _, out, err = cluster.call("logs", job)
        print(f"{name}: status {status}\n{out}{err}")
        if status != 0 or "rank 0 is done, and has data of rank 1" not in out:
            hung.append(name)
    verdict(not hung, f"not finished: {'; '.join(hung)}" if hung else "both exchanges finished")
