#!/usr/bin/env python3
"""A thread keeps writing a number to its file and then printing it. The job is cancelled, and the node dies while the file is on its way.
The file that is fetched must be no older than the last line, with either kind of recovery."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

program = build(Path(__file__).with_name("counting-result.c"))
for recovery in ("thread", "job"):
    with Cluster(nodes=3) as cluster, ThreadPoolExecutor() as pool:
        job = cluster.detach("-n", 2, "--recovery", recovery, "--checkpoint-every", "never", program)
        until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
        [node] = [thread["node"] for thread in cluster.listing("threads", job) if thread["rank"] == 0]
        cancel = pool.submit(cluster.call, "cancel", job)
        while not cancel.done() and "yet to deliver" not in cluster.call("jobs")[1]:
            pass
        time.sleep(0.05)
        cluster.kill(node)
        cluster.call("wait", job)
        status, _, err = cluster.call("fetch", job, "--output-dir", recovery)
        files = [file for file in (SCRATCH / recovery).rglob("result*") if file.is_file()]
        written = int.from_bytes(files[0].read_bytes()[:8], "little") if files else 0
        printed = int(cluster.call("logs", job)[1].split()[-1])
        if status != 0 or written < printed:
            verdict(False, f"with recovery by {recovery}, {printed} was printed, and fetch had status {status} with {written} in the file. {err.strip()}")
verdict(True, "the file was as new as the last line both times")
