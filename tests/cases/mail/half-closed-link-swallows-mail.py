#!/usr/bin/env python3
"""Two nodes of one machine pass a job's mail through memory. The receiver's end of their link closes, and the reset is lost in a short cut.

The job must finish. The sender rings a bell on the socket only when asked to, so nothing that it sends shows it that the link is over."""
# Needs root.
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

if "ENCLOSED" not in os.environ and subprocess.run("unshare --net nft add table ip t", shell=True, capture_output=True, check=False).returncode == 0:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], dict(os.environ, ENCLOSED="1"))

from rig import Cluster, build, cannot_tell, skip, until, verdict

if "ENCLOSED" not in os.environ:
    skip("it needs a network namespace and nftables")
subprocess.run("ip link set lo up && nft 'add table ip t; add chain ip t c { type filter hook output priority 0; }'", shell=True, check=True)

program, cluster = build(Path(__file__).with_name("ticks.c")), Cluster(nodes=2, cpus=1)
cluster.workers_may_crash = True
second = cluster.commands["node1"]
second[second.index("--machine") + 1] = "node0"
for node in cluster.nodes:
    cluster.commands[node].append("--single-machine")


def linked_worker(node):
    return next((pid for pid in cluster.family(node)[1:] if "tidewater-link" in Path(f"/proc/{pid}/maps").read_text()), None)


with cluster:
    # A node that dials would replace the link.
    dialler, listener = sorted(cluster.nodes, key=lambda node: f"{node} joined as n1 " not in cluster.log("head0"))
    job = cluster.detach("-n", 2, "--recovery", "thread", program)
    for rank, node in enumerate([dialler, listener]):
        cluster.call("move", job, "--rank", rank, "--to", node)
    receiver = until(lambda: linked_worker(listener), 10) or cannot_tell("the workers got no link")
    time.sleep(1)
    # The next message uses up its request for a bell.
    os.kill(receiver, signal.SIGSTOP)
    time.sleep(0.5)
    subprocess.run(["nft", "add rule ip t c tcp flags rst drop"], check=True)
    os.kill(receiver, signal.SIGKILL)
    until(lambda: "died" in cluster.log(listener), 30)
    time.sleep(0.5)
    subprocess.run(["nft", "flush chain ip t c"], check=True)
    status, out = cluster.call("wait", job, limit=90)[0], cluster.call("logs", job)[1]
verdict((status, out) == (0, "1125750\n"), f"the job's status is {status}, and it printed {out!r}")
