#!/usr/bin/env python3
"""Random scripts change a folder while they are moved, and a node is killed under each. Each must print and leave what it does natively."""
import random
import time

from random_scripts import compare, seeds
from rig import Cluster, cannot_tell, until, verdict

moves, kills = [], []


def disturb(find_job, running):
    job, is_killed = until(lambda: find_job() or running.done(), 120), False
    while not running.done():
        node = next((it["node"] for it in cluster.listing("threads", job)), None)
        printed = cluster.call("logs", job)[1].count("\n")
        if node and not is_killed and printed >= chance.randrange(10, 45):
            cluster.kill(node)
            cluster.start(node)
            kills.append(node)
            is_killed = True
        elif node and cluster.call("move", job, "--to", chance.choice([it for it in cluster.nodes if it != node]))[0] == 0:
            moves.append(node)
        time.sleep(0.1)


chance = random.Random(1)
with Cluster(nodes=3, cpus=1, memory="4GiB") as cluster:
    wrong = [it for seed in seeds("101-105") if (it := compare(cluster, seed, "sleep 0.4", disturb))]
print(*wrong, sep="\n")
if not wrong and not (moves and kills):
    cannot_tell(f"there were {len(moves)} moves and {len(kills)} kills")
verdict(not wrong, f"{len(wrong)} scripts differ from their native runs, after {len(moves)} moves and {len(kills)} kills")
