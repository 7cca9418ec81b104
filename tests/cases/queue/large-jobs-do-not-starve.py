#!/usr/bin/env python3
"""Queued jobs wait for quota or memory and say so. A large one starts although small ones keep coming, from its tenant or another."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from batch_jobs import TASK, demand, demand_refusal, expect, info, most_at_once, status
from rig import Cluster, until, verdict

with Cluster(nodes=2, cpus=4, memory="600MiB") as cluster:
    cluster.call("tenant", "add", "lab", "--max-threads", 4, "--max-memory", "400MiB")
    cluster.call("tenant", "add", "other")
    lab = ["--tenant", "lab"]
    holder = cluster.detach(*lab, "--reserve", "300MiB", TASK, "--", "sleep", 600_000)
    demand_refusal(cluster, ["run", *lab, "--reserve", "200MiB", TASK], "quota")
    demand_refusal(cluster, ["run", *lab, "--queue", "-n", 5, TASK], "whole quota")
    demand_refusal(cluster, ["run", "--queue", "--reserve", "1GiB", TASK], "largest node")
    large = cluster.detach(*lab, "--queue", "-n", 3, "--reserve", "100MiB", TASK, "--", "take", 90)
    small = cluster.detach(*lab, "--array", "0-9999", TASK, "--", "sleep", 200)
    demand(until(lambda: info(cluster, small)["tasks"]["succeeded"] > 3, 30), "small tasks did not use what the large job leaves")
    demand("quota" in info(cluster, large)["waiting"], f"a queued job does not say why: {info(cluster, large)}")
    cluster.call("cancel", holder)
    expect("the status of the job that waited for quota", status(cluster, "wait", large, limit=30), 0)
    cluster.call("cancel", small)

    fitted = cluster.detach(*lab, "--array", "0-5", "--reserve", "160MiB", TASK, "--", "take", 150, "sleep", 300)
    expect("the status of an array that its quota cannot hold at once", status(cluster, "wait", fitted), 0)
    expect("the most tasks at once", most_at_once(cluster.listing("jobs", fitted), letting_go_s=0.2), 2)

    stream = cluster.detach("--tenant", "other", "--array", "0-9999%4", "--reserve", "100MiB", TASK, "--", "sleep", 700)
    demand(until(lambda: info(cluster, stream)["tasks"]["succeeded"] > 3, 30), "the stream of tasks did not begin")
    expect("the status of a job that needs most of the cluster", status(cluster, "run", "-n", 2, "--reserve", "480MiB", TASK), 0)
    cluster.call("cancel", stream)

    plain = [cluster.detach("-n", 2, "--reserve", "400MiB", TASK, "--", "sleep", 1000) for _ in range(3)]
    expect("the statuses of plain jobs that fit one at a time", [status(cluster, "wait", it) for it in plain], [0, 0, 0])
    starts = [info(cluster, it)["started_at"] for it in plain]
    expect("their starts", starts, sorted(starts))
verdict(True, "every job had its turn")
