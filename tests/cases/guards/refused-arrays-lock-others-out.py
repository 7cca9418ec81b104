#!/usr/bin/env python3
# Expected to fail.
"""A tenant cannot keep the leader busy through the API: its requests wait behind its own, and it has a tenth of the leader's time.

A tenant with the least of quotas keeps 64 submissions under way, as it may. Each names an array of interleaved ranges, and is refused for its missing
program. The controller has two cores. Another tenant's `run` then takes 10 s or more, or fails with "no controller answered", and so would the administrator's.

Cause: `submit` (controller/src/api/submit.rs) calls `terms_of` first, which lists and sorts a million indices (`Array::order`, model/src/array.rs).
That blocks one of the API's few kernel threads for 30 ms, and only time inside `Caller::decide` is charged. CONTROL=1 writes the array as one range."""
import os
import threading
import time

from guards_rig import CONTROL, ORDINARY, Api, cpu_seconds, tenant
from rig import Cluster, build, cannot_tell, missed, until, verdict

RANGES, PATIENCE_S = 10_000, 6
array = "0-999999" if CONTROL else ",".join(f"{first}-999999:{RANGES}" for first in range(RANGES))
job, answered = {"key": "k", "name": "missing", "program": "0" * 64, "ranks": 1, "array": array}, []
program, cluster = build(ORDINARY), Cluster(nodes=2)
cluster.wrappers["head0"] = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))]


def keep_submitting(api):
    while status := api.ask("POST", "/v1/jobs", job)[0]:
        answered.append(status)
        time.sleep(0.2)


with cluster:
    lab, other = tenant(cluster, "lab", "--max-threads", 1, "--max-memory", "32MiB", "--max-storage", "16MiB"), tenant(cluster, "other")
    if cluster.call("run", program, config=other, limit=120)[0] != 0:
        cannot_tell("the other tenant's job fails even alone")
    for api in [Api(cluster, lab) for _ in range(64)]:
        threading.Thread(target=keep_submitting, args=(api,), daemon=True).start()
    until(lambda: len(answered) > 64, 60) or missed("the submissions were not answered")
    for _ in range(3):
        before, before_s = len(answered), cpu_seconds(cluster, "head0")
        status = cluster.call("run", program, config=other, limit=PATIENCE_S)[0]
        used_s = cpu_seconds(cluster, "head0") - before_s
        if status != 0:
            used_s > PATIENCE_S / 4 or missed("the machine is too slow")
            verdict(False, f"the other tenant's trivial job gave {status} after up to {PATIENCE_S} s, in which the controller spent {used_s:.1f} s on {len(answered) - before} refusals")
verdict(True, "the other tenant's jobs ran")
