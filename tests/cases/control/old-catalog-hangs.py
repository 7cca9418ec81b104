#!/usr/bin/env python3
"""The only controller comes back with a disk that is a few seconds old. That is past what is promised, so the job may fail, but it must say why.
The old catalog's word must erase nothing: when the right disk is back, the job goes on to the right answer."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=3) as cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program, "--", "tick", 200)
    reached = lambda tick: until(lambda: cluster.call("logs", job)[1].count(f"tick {tick}\n") == 2, 60) or cannot_tell("the job is stuck")
    reached(20)
    disk, image, aside = (cluster.folder / name for name in ["head0", "image", "aside"])
    cluster.signal(signal.SIGSTOP, "head0")
    shutil.copytree(disk, image)
    cluster.signal(signal.SIGCONT, "head0")
    reached(50)
    cluster.kill("head0")
    disk.rename(aside)
    image.rename(disk)
    cluster.start("head0")
    status, _, err = cluster.call("wait", job, limit=60)
    if status is None or "old copy of the catalog" not in err:
        verdict(False, f"on the old disk the job gave {status}; {err.strip()}")
    time.sleep(8)
    cluster.kill("head0")
    cluster.wipe("head0")
    aside.rename(disk)
    cluster.start("head0")
    status, _, err = cluster.call("wait", job, limit=90)
    lines = sorted(cluster.call("logs", job)[1].splitlines())
    right = lines == sorted(2 * [f"tick {n}" for n in range(200)])
    verdict(status == 0 and right, f"on the right disk: status {status}, {len(lines)} of 400 lines; {err.strip()}")
