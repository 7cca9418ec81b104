#!/usr/bin/env python3
"""Listing tenants, and a tenant's submissions, must not cost more for each job that has ended (I14, O14).

A cluster has 300 tenants. The script measures the leader's CPU time for ten listings of tenants, which `/metrics` also makes, and for 300 submissions with a tenant's token. It then
adds 30,000 ended jobs, and measures again. Both should cost about the same as before. The first walks all jobs for each tenant under the leader's lock, and the second
walks them several times. CONTROL=1 adds 300 jobs."""
# Expected to fail.
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from queue_common import CONTROL, STEPS, Api
from rig import Cluster, cannot_tell, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    failed = cluster.detach(STEPS, "--", "exit", 1)
    cluster.call("wait", failed)
    program = next(it.name for it in (cluster.folder / "head0").rglob("*") if re.fullmatch("[0-9a-f]{64}", it.name))
    admin = Api(cluster)
    for number in range(300):
        admin("POST", f"/v1/tenants/t{number}", {})
    token = admin("POST", "/v1/tenants/default/tokens")[1]["token"]

    def submit(count, token=None):
        """Each job ends at once, since it waits for one that has failed."""
        api = Api(cluster, token=token)
        for number in range(count):
            job = {"key": f"{id(api)}-{time.time_ns()}", "name": "steps", "program": program, "ranks": 1, "after": [failed], "tenant": None if token else f"t{number % 300}"}
            if (reply := api("POST", "/v1/jobs", job))[0] != 200:
                cannot_tell(f"a job was refused: {reply}")

    def ticks(work):
        def so_far():
            return sum(map(int, Path(f"/proc/{cluster.running['head0'].pid}/stat").read_text().rsplit(")")[1].split()[11:13]))
        before = so_far()
        work()
        return so_far() - before

    def costs():
        api = Api(cluster)
        return [ticks(lambda: [api("GET", "/v1/tenants") for _ in range(10)]), ticks(lambda: submit(300, token))]

    early = costs()
    with ThreadPoolExecutor(50) as pool:
        list(pool.map(submit, [6 if CONTROL else 600] * 50))
    late = costs()
verdict(all(after < 3 * before + 30 for before, after in zip(early, late)), f"the listings and the submissions took {early} ticks at first, and then {late}")
