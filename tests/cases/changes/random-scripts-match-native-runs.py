#!/usr/bin/env python3
"""Random scripts write, append to, rename, link, remove and date the files of a folder. Each must print and leave what it does natively."""
from concurrent.futures import ThreadPoolExecutor

from random_scripts import compare, seeds
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1, memory="4GiB") as cluster, ThreadPoolExecutor(3) as pool:
    wrong = [it for it in pool.map(lambda seed: compare(cluster, seed), seeds("1-40")) if it]
print(*wrong, sep="\n")
verdict(not wrong, f"{len(wrong)} scripts differ from their native runs")
