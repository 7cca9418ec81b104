#!/usr/bin/env python3
# Expected to fail.
"""Ranks with `--cpus` exit while the controller is away, and are cancelled once. Every machine restarts while they deliver.
`fetch` must still get all their files. The bug is a race, so it shows only in some runs."""
import time

from rig import SCRATCH, Cluster, verdict

SCRIPT = "echo whole > $TIDEWATER_INDEX; echo ready; while ((EPOCHSECONDS < {})); do sleep 0.2; done"


def count_ended(job):
    return sum(it["exit_status"] is not None for it in cluster.listing("jobs", job))


with Cluster(nodes=2, cpus=16) as cluster:
    for _ in range(3):
        end = int(time.time()) + 6
        job = cluster.detach("--array=1-16", "--cpus=2", "--with=sleep", "bash", "--", "-c", SCRIPT.format(end))
        time.sleep(max(0, end - 0.3 - time.time()))
        cluster.kill("head0"), time.sleep(1.2), cluster.kill(*cluster.nodes), cluster.start("head0")
        cluster.call("cancel", job, limit=2)
        cluster.start(*cluster.nodes)
        deadline = time.time() + 20
        while not count_ended(job) and time.time() < deadline:
            pass
        cluster.kill(*cluster.commands), cluster.start(*cluster.commands)
        cluster.call("wait", job)
        status, _, err = cluster.call("fetch", "--output-dir", job, job)
        whole = sum(it.read_text() == "whole\n" for it in (SCRATCH / job).glob("[0-9]*"))
        if "could not be delivered" in err:
            verdict(False, f"fetch gave {status} and {whole} whole files of 16: {err.strip()}")
verdict(True, "no file was reported as undelivered")
