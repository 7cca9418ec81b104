#!/usr/bin/env python3
"""Fetching many jobs at once must cost the leader no more than fetching them one after another (C7, I14).

24 jobs have each written 400 files of 16 KiB, and are fetched together, as happens when so many `run` commands end together. The leader should read about what
it sends. It reads each job's whole output again for each file, so its work grows with the square of the files. The script counts the bytes that the leader
reads, so a busy machine makes no difference. CONTROL=1 fetches 12 jobs at a time."""
# Expected to fail.
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from queue_common import CONTROL, STEPS, must
from rig import SCRATCH, Cluster, verdict

JOBS, FILES = 24, 400
with Cluster(nodes=2, cpus=2) as cluster:
    def bytes_read():
        return int(re.search(r"rchar: (\d+)", Path(f"/proc/{cluster.running['head0'].pid}/io").read_text())[1])

    jobs = [cluster.detach(STEPS, "--", "small-files", FILES) for _ in range(JOBS)]
    for job in jobs:
        must(cluster, "wait", job, limit=120)
    before, began = bytes_read(), time.time()
    with ThreadPoolExecutor(12 if CONTROL else JOBS) as pool:
        statuses = set(pool.map(lambda job: cluster.call("fetch", job, "--output-dir", SCRATCH / job, limit=120)[0], jobs))
    read, wanted = bytes_read() - before, JOBS * FILES << 14
verdict(statuses == {0} and read < 20 * wanted, f"to send {wanted >> 20} MiB the leader read {read >> 20} MiB, in {time.time() - began:.0f} s, with statuses {statuses}")
