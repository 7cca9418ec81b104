#!/usr/bin/env python3
"""Children, executed programs, OS threads, a signal's handler and mappings use the same large files, while the thread is moved
and its nodes crash. It must print and deliver what a native run does."""
import itertools
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from large_files import fetches_the_same, stored_mib
from rig import SCRATCH, Cluster, build, cannot_tell, verdict

SEED, STEPS = "3", "100"
program, folder = build(Path(__file__).with_name("shared-use.c"), "-pthread"), SCRATCH / "native"
folder.mkdir()
right = subprocess.check_output([program, SEED, STEPS, "0"], cwd=folder, text=True)
with Cluster(nodes=3, cpus=1, memory="1GiB") as cluster:
    job = cluster.detach("--memory", "200MiB", program, "--", SEED, STEPS, 50000)
    for blows, node in zip(range(8), itertools.cycle(cluster.nodes)):
        if cluster.call("wait", job, limit=1)[0] is not None:
            break
        cluster.call("move", job, "--to", node, limit=10)
        if blows % 2:
            cluster.kill(node)
            cluster.start(node)
    status, (_, out, err) = cluster.call("wait", job, limit=180)[0], cluster.call("logs", job)
    if (status, out) != (0, right) or not fetches_the_same(cluster, job, folder):
        verdict(False, f"status {status}, and its {len(out.splitlines())} lines or its files differ: {err!r}")
    if blows < 2 or stored_mib(cluster) < 1:
        cannot_tell(f"it met {blows} blows, and stored {stored_mib(cluster)} MiB")
verdict(True, f"its output and files were right after {blows} blows")
