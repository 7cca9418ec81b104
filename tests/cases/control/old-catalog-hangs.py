#!/usr/bin/env python3
# Expected to fail.
"""The only controller comes back with a disk that is a few seconds old. That is past what is promised, so the job may fail with a clear error.
Instead it shows as running for ever, with no reason given: its threads send output from beyond what the catalog knows, and that is dropped in silence."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=3) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", "tick", 100)
    reached = lambda tick: until(lambda: cluster.call("logs", job)[1].count(f"tick {tick}\n") == 2, 60) or cannot_tell("the job is stuck")
    reached(20)
    disk, image = cluster.folder / "head0", cluster.folder / "image"
    cluster.signal(signal.SIGSTOP, "head0")
    shutil.copytree(disk, image)
    cluster.signal(signal.SIGCONT, "head0")
    reached(50)
    cluster.kill("head0")
    cluster.wipe("head0")
    image.rename(disk)
    cluster.start("head0")
    status, _, err = cluster.call("wait", job, limit=60)
    lines = sorted(cluster.call("logs", job)[1].splitlines())
    if status is None:
        info = cluster.listing("jobs")[0]
        verdict(False, f"after 60 s the job of 10 s is {info['state']}, waiting: {info['waiting']}, with {len(lines)} of 200 lines")
    right = lines == sorted(2 * [f"tick {n}" for n in range(100)])
    verdict(status != 0 or right, f"status {status}, {len(lines)} of 200 lines; {err.strip()}")
