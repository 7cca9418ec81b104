#!/usr/bin/env python3
"""Inline children, forks, pipes, timers, files and messages in flight are moved and suspended, while nodes crash or stop and the controller restarts.
The forks must print what they do natively. No rank may take back a word that it has shown or sent."""
import itertools
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, WITHOUT_USERFAULTFD, Cluster, build, verdict

ROUNDS, EVERY_WAY, FORKS = 600, 63, ["1", "300", "300", "1"]

family, forks = (build(Path(__file__).with_name(name)) for name in ("family.c", "forks.c"))
native = subprocess.Popen([forks, *FORKS], stdout=subprocess.PIPE, text=True)
cluster = Cluster(nodes=3, cpus=1)
cluster.wrappers["node2"] = WITHOUT_USERFAULTFD
with cluster:
    jobs = [cluster.detach("--checkpoint-every", "1s", *words) for words in (["-n", 2, family, "--", ROUNDS, EVERY_WAY], [forks, "--", *FORKS])]
    for step, fault in enumerate(["crash", "stop", "head0"] * 2):
        node, suspended = cluster.nodes[step // 2], jobs[step % 2]
        for there, job in itertools.product([*cluster.nodes, node], jobs):
            cluster.call("move", job, "--rank", 0, "--to", there)
            time.sleep(0.1)
        cluster.call("suspend", suspended)
        if fault == "stop":
            cluster.running[node].terminate()
            cluster.running[node].wait()
        member = fault if fault in cluster.running else node
        cluster.kill(member)
        cluster.start(member)
        cluster.call("resume", suspended)
    statuses = [cluster.call("wait", job, limit=180)[0] for job in jobs]
    (_, words, err), (_, forked, forks_err) = (cluster.call("logs", job) for job in jobs)
    cluster.call("fetch", jobs[0])
    moves = sum(it["moves"] for it in cluster.listing("jobs"))

if statuses != [0, 0] or forked != native.communicate()[0]:
    verdict(False, f"the statuses were {statuses} (None is a hang), or the forks printed something else. {err} {forks_err}")
for rank in "01":
    sent = [line.split()[3:] for line in words.splitlines() if line.startswith(f"sent {rank} ")]
    sums = (SCRATCH / f"rank-{rank}").read_text().split()
    if len(sums) != ROUNDS or sent != list(map(list, itertools.pairwise(["0", *sums]))) or f"got {rank} {sums[-1]}\n" not in words:
        verdict(False, f"rank {rank}'s lines, its file and its neighbour disagree")
verdict(True, f"all agreed after {moves} moves")
