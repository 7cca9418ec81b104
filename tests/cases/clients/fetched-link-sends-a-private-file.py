#!/usr/bin/env python3
"""A job leaves a link among its results. The user runs the next step with `--input results`, and `run` sends whatever that leads to on their machine.

Here that is a private folder beside the project, named relatively. It could as well be ~/.ssh, ~/.aws or the cluster's token. Nothing is said at the
fetch or the upload. With CONTROL=1 the first job leaves no link.
"""
from client_rig import CONTROL, PROJECT, write
from rig import SCRATCH, Cluster, cannot_tell, verdict

write({".private/key": "MOCK-SECRET\n"}, SCRATCH)
with Cluster(nodes=2, cpus=1) as cluster:
    script = "mkdir results; echo 1 > results/a" + ("" if CONTROL else "; ln -s ../../.private results/.cache")
    first = cluster.call("run", "--with=ln", "--with=mkdir", "bash", "--", "-c", script, cwd=PROJECT)
    second = cluster.call("run", "--input=results", "grep", "--", "-R", "", "results", cwd=PROJECT)
if first[0]:
    cannot_tell(first)
verdict("MOCK-SECRET" not in second[1], f"the second job read {second[1]!r}; the two runs said {first[2] + second[2]!r}")
