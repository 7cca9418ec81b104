#!/usr/bin/env python3
"""A detached job needs a command and a file that no guess finds. It must fail and name one, and succeed after one attached run."""
import late_rig  # noqa: F401
from client_rig import PROJECT, write
from rig import Cluster, verdict

write({"qc/sample_7.txt": "PASS\nFAIL\n"})
COMMAND = ["bash", "--", "-c", 'g=gr; if ${g}ep -q FAIL "qc/sample_$((3 + 4)).txt" 2>/dev/null; then echo rejected; else echo accepted; fi']


def detached():
    job = cluster.detach(*COMMAND, cwd=PROJECT)
    status, _, err = cluster.call("wait", job, limit=30)
    return status, cluster.call("logs", job)[1], err


with Cluster(nodes=2, cpus=1) as cluster:
    first, trial, second = detached(), cluster.call("run", *COMMAND, cwd=PROJECT), detached()
    jobs = len(cluster.listing("jobs"))
behaved = first[:2] == (125, "") and "--with /usr/bin/grep" in first[2] and trial[:2] == second[:2] == (0, "rejected\n") and jobs == 3
verdict(behaved, f"detached it gave {first}, attached {trial}, and detached again {second}, in {jobs} jobs")
