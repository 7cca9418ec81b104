#!/usr/bin/env python3
"""A tenant with 100 MiB of storage starts four jobs at once, all with the same input of 60 MiB, which is stored once.
All must be accepted, as they are one after another.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


program = build(HERE / "ordinary.c")
with Cluster(nodes=2) as cluster:
    config = tenant(cluster, "small", "--max-storage", "100MiB")
    (SCRATCH / "large").write_bytes(os.urandom(1 << 20) * 60)
    start = lambda _: cluster.call("run", "--detach", "--input", SCRATCH / "large", program, config=config)
    with ThreadPoolExecutor(4) as pool:
        refusals = [err.strip() for status, _, err in pool.map(start, range(4)) if status != 0]
    verdict(not refusals, f"{len(refusals)} of 4 were refused" + "".join(f": {it}" for it in refusals[:1]))
