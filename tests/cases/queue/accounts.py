#!/usr/bin/env python3
"""A job's CPU time is what the kernel counted, through a move and a new leader. Its tenant's usage outlives it."""
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from batch_jobs import TASK, demand, expect, get, info
from rig import Cluster, until, verdict


def kernel_seconds(cluster):
    """Of the workers that are alive."""
    stats = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split() for node in cluster.nodes for pid in cluster.family(node)[1:]]
    return sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK")


with Cluster(nodes=2, cpus=0.5) as cluster:
    words = ["take", "100", "spin", "1000000"]
    job = cluster.detach("--name", "<b>busy</b>", TASK, "--", *words)
    until(lambda: kernel_seconds(cluster) > 3, 60)
    [other] = set(cluster.nodes) - {cluster.listing("threads", job)[0]["node"]}
    spent = kernel_seconds(cluster)
    cluster.call("move", job, "--to", other)
    time.sleep(2)
    cluster.kill("head0")
    cluster.start("head0")
    until(lambda: kernel_seconds(cluster) > 3 and info(cluster, job), 60)
    spent += kernel_seconds(cluster)
    cluster.call("cancel", job)
    ended = info(cluster, job)
    demand(spent - 0.1 <= ended["cpu_seconds"] < spent + 1.5, f"the kernel counted {spent} s: {ended}")
    demand(100 << 20 <= ended["peak_memory_bytes"] < 120 << 20, f"the peak of 100 MiB: {ended}")
    expect("its name and arguments", (ended["name"], ended["program"], ended["args"]), ("<b>busy</b>", "task", words))

    cluster.call("rm", job)
    time.sleep(4)
    began = time.time()
    brief = cluster.detach("--array", "0-2", TASK, "--", "take", 30)
    cluster.call("wait", brief)
    tasks = cluster.listing("jobs", brief)
    demand(all(it["cpu_seconds"] > 0 and it["peak_memory_bytes"] >= 30 << 20 for it in tasks), f"tasks that no heartbeat saw: {tasks}")
    more = sum(it["cpu_seconds"] for it in tasks)
    [lately] = cluster.listing("usage", "--since", f"{time.time() - began + 1:.1f}s")
    demand(lately["jobs"] == 3 and abs(lately["cpu_seconds"] - more) < 1e-3, f"three tasks used {more} s lately: {lately}")
    cluster.kill("head0")
    cluster.start("head0")
    [usage] = until(lambda: cluster.listing("usage"), 30)
    demand(usage["jobs"] == 4 and abs(usage["cpu_seconds"] - ended["cpu_seconds"] - more) < 1e-3, f"the sum of the jobs: {usage}")
    demand(0.08 < usage["memory_gib_seconds"] / ended["running_s"] < 0.12, f"a tenth of a GiB for {ended['running_s']} s: {usage}")
    demand(f'tidewater_cpu_seconds_total{{tenant="default"}} {usage["cpu_seconds"]}\n' in get(cluster, "/metrics"), "the counter differs")
verdict(True, f"{ended['cpu_seconds']:.2f} s were counted, against the kernel's {spent:.2f} just before")
