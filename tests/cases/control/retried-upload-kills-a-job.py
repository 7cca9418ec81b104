#!/usr/bin/env python3
"""The two controllers that do not lead crash and come back, while a tenant uploads a program of 9 MiB. The command line tries again until it is stored. The tenant may store 100 MiB.
Its other job, which was running all along, then writes 30 MiB, and must succeed. With the argument `control` nothing crashes."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import threading

program, other = build(Path(__file__).with_name("jobs.c")), SCRATCH / "other"
other.write_bytes(program.read_bytes() + os.urandom(8 << 20))
with Cluster(nodes=2, heads=3) as cluster:
    cluster.call("tenant", "add", "lab", "--max-storage", "100MiB")
    (config := SCRATCH / "lab.toml").write_text(cluster.call("tenant", "token", "lab", "--config")[1])
    cluster.call("health", "--wait")
    job = cluster.detach(program, "--", "late-file", 30, config=config)
    link = cluster.call("dashboard")[1]
    followers = [] if sys.argv[1:] else [f"head{i}" for i, url in enumerate(cluster.urls) if not link.startswith(url)]
    cluster.kill(*followers)
    (restart := threading.Timer(8, cluster.start, followers)).start()
    print("the second job:", cluster.call("run", other, "--", "tick", 1, config=config, limit=20))
    restart.join()
    stored = next(it for it in cluster.listing("tenant", "list") if it["name"] == "lab")["storage_bytes"]
    status, _, err = cluster.call("wait", job)
    verdict(status == 0, f"the tenant was said to store {stored >> 20} MiB, and its first job had status {status}. {err.strip()}")
