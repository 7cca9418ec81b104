#!/usr/bin/env python3
"""A tenant keeps asking for the lists of files of 20 trivial jobs of its own. Another fetches a job that printed 100 MiB and left 1,000 small files.

The fetch should take about as long as it does alone (I14).
Instead the leader, which remembers 16 listings for all tenants together, reads the job's whole output again for each file that is fetched.
With CONTROL=1 the first tenant asks just as often, but about 10 jobs.
"""
# Expected to fail.
import http.client
import itertools
import ssl
import threading
import time
import tomllib
from contextlib import suppress

from rig import SCRATCH, Cluster, build, cannot_tell, verdict
from tenants_rig import CONTROL, ORDINARY, tenant


def keep_asking() -> None:
    headers = {"Authorization": "Bearer " + tomllib.loads(mallory.read_text())["token"]}
    api = http.client.HTTPSConnection("127.0.0.1", cluster.port + 1, context=ssl._create_unverified_context())
    with suppress(OSError, http.client.HTTPException):
        for job in itertools.cycle(trivial):
            api.request("GET", f"/v1/jobs/{job}/files", headers=headers)
            api.getresponse().read()


def fetch(folder: str, limit: float) -> tuple[float, int]:
    began = time.time()
    cluster.call("fetch", large, "--output-dir", folder, config=other, limit=limit)
    return time.time() - began, len(list((SCRATCH / folder).glob("[0-9]*")))


program = build(ORDINARY)
with Cluster(nodes=2, cpus=1) as cluster:
    mallory = tenant(cluster, "mallory", "--max-threads", 1, "--max-memory", "32MiB", "--max-storage", "16MiB")
    other = tenant(cluster, "other")
    trivial = [cluster.detach("--queue", program, config=mallory) for _ in range(10 if CONTROL else 20)]
    large = cluster.detach(program, "--", "print", 100_000, *[word for name in range(1000) for word in ("leave", name)], config=other)
    if cluster.call("wait", large, limit=90)[0] != 0:
        cannot_tell("the other tenant's job failed")
    alone, _ = fetch("alone", 60)
    threading.Thread(target=keep_asking, daemon=True).start()
    time.sleep(1)
    took, count = fetch("beside", 10 + 5 * alone)
    verdict(count == 1000, f"alone, the fetch took {alone:.1f} s; beside the requests it had {count} of 1,000 files after {took:.1f} s")
