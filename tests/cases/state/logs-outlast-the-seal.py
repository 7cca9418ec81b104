#!/usr/bin/env python3
"""Sixteen threads with 3.4 MiB of log each must be restored over a link of 100 Mbit/s, which needs five seconds to carry those logs.
The case runs in a network namespace of its own, and needs `tc`.
"""
import os, sys
if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, __file__], os.environ | {"IN_NAMESPACE": "1"})
import pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

RANKS = 16
subprocess.run("ip link set lo up mtu 1500".split(), check=True)
program = build(Path(__file__).with_name("logged.c"))
with Cluster(nodes=2, cpus=1, memory="6GiB") as cluster:
    cluster.call("drain", "node1")  # It keeps the second copies, and runs nothing.
    job = cluster.detach("-n", RANKS, "--checkpoint-every", "never", program, "--", 600_000, 600)
    until(lambda: cluster.call("logs", job)[1].count("logged") == RANKS, 60) or cannot_tell("the job is too slow")
    threads = lambda: cluster.listing("threads", job)
    if any(it["checkpoint_age_s"] is not None for it in threads()):
        cannot_tell("a slow append brought on a checkpoint, which emptied the logs; run it again")
    subprocess.run(f"tc qdisc add dev lo root tbf rate {os.environ.get('RATE', '100mbit')} burst 64k latency 20ms".split(), check=True)
    cluster.kill("node0")
    cluster.start("node0")
    states = lambda: [it["state"] if it["epoch"] > 2 else "lost" for it in threads()]
    restored = until(lambda: states() == ["running"] * RANKS, 60)
    verdict(restored, f"its threads are {set(states())}")
