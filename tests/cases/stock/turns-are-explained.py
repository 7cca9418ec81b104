#!/usr/bin/env python3
"""A job whose OS threads compute in turns is told of --cpus, and one whose forks take turns in spite of that flag is told so.
A rank with the flag is accounted for by its CPUs."""
from concurrent.futures import ThreadPoolExecutor

from stock_rig import Cluster, expect, gcc, until, verdict

gcc("two-busy.c", "two-busy", "-pthread")
with Cluster(nodes=3, cpus=2) as cluster, ThreadPoolExecutor() as pool:
    told = pool.submit(expect, cluster, ["./two-busy", "--", "threads", 9], 0, err="with `--cpus 2` they would run at once")
    expect(cluster, ["./two-busy", "--", "threads", 1], 0)
    expect(cluster, ["--cpus", 2, "./two-busy", "--", "threads", 2], 0)
    expect(cluster, ["--cpus", 2, "./two-busy", "--", "forks", 2], 0, err="they take turns and leave CPUs idle")
    job = cluster.detach("--cpus", 2, "--input=two-busy", "--with=sleep", "bash", "--", "-c", "./two-busy threads 2; sleep 3")
    cluster.call("wait", job, limit=120)
    times = until(lambda: cluster.listing("jobs", job)[0]["thread_time"], 30)["total_s"]
    told.result()
verdict(times["running"] >= 3.6 and times["sleep"] >= 5, f"two OS threads ran for 2 s each, and both CPUs were then idle for 3 s: {times}")
