#!/usr/bin/env python3
"""Every machine loses power, and the only controller comes back with a disk that is a second old. That is past what is promised, so the job may fail, but must then say why.
The nodes must notice, although they save their place in the catalog only every five seconds."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach("--checkpoint-every", "0.2s", program, "--", "tick", 100)
    until(lambda: "tick 5\n" in cluster.call("logs", job)[1], 60) or cannot_tell("the job is stuck")
    disk, image, saved = cluster.folder / "head0", cluster.folder / "image", cluster.folder / "node1/cluster"
    before = saved.read_bytes()
    until(lambda: saved.read_bytes() != before, 10)
    time.sleep(0.5)
    cluster.signal(signal.SIGSTOP, "head0")
    shutil.copytree(disk, image)
    cluster.signal(signal.SIGCONT, "head0")
    time.sleep(1)
    cluster.kill(*cluster.commands)
    cluster.wipe("head0")
    image.rename(disk)
    cluster.start(*cluster.commands)
    status, _, err = cluster.call("wait", job, limit=40)
    lines = cluster.call("logs", job)[1].splitlines()
    is_right = lines == [f"tick {n}" for n in range(100)]
    verdict((status not in (0, None) and "old copy of the catalog" in err) or (status == 0 and is_right), f"status {status}, with {len(lines)} of 100 lines. {err.strip()}")
