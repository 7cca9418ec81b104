"""On 600 idle nodes, 1,200 tasks of one thread sleep until the same second, and exit.

They should all succeed within seconds, and the API should keep answering. Instead every decision of the leader
looks for each finished job on every node. With CONTROL=1 their ends are spread over 15 s. NODES and TASKS change the size.
"""
# Needs root.
import os
import time
from pathlib import Path

import own_spaces  # noqa: F401
from rig import Cluster, build, verdict

NODES, TASKS = int(os.environ.get("NODES", "600")), int(os.environ.get("TASKS", "1200"))
SPREAD = 15 if os.environ.get("CONTROL") else 0
wake = build(Path(__file__).with_name("wake.c"))
with Cluster(nodes=NODES, cpus=8) as cluster:
    print("the leader's process is", cluster.running["head0"].pid, flush=True)
    end = int(time.time()) + 15
    array = cluster.detach("--array", f"1-{TASKS}", wake, "--", end, SPREAD)
    time.sleep(end - 1 - time.time())
    print("asleep:", cluster.listing("jobs")[0]["tasks"], flush=True)
    slowest, state = 0, None
    while state != "succeeded" and time.time() < end + SPREAD + 20:
        time.sleep(0.5)
        asked, jobs = time.time(), cluster.listing("jobs")
        slowest, state = max(slowest, time.time() - asked), jobs and jobs[0]["state"]
    late = time.time() - end - SPREAD
    verdict(state == "succeeded" and late < 8 and slowest < 3,
            f"{late:.1f} s after the last task's end they are {jobs and jobs[0]['tasks']}, and the slowest listing took {slowest:.1f} s")
