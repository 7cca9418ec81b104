#!/usr/bin/env python3
"""Past one bad disk "a job may fail with a clear error, but it never finishes with a wrong answer" (ARCHITECTURE.md).
Both of a rank's holders come back with old disks, so it goes back behind mail whose senders have retired since. The job must fail, or have the
right sum.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("rank-adder.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach("-n", 121, "--recovery", "thread", program)
    time.sleep(2)
    cluster.signal(signal.SIGSTOP, *cluster.nodes)
    for name in cluster.nodes:
        shutil.copytree(cluster.folder / name, cluster.folder / f"{name}.old")
    cluster.signal(signal.SIGCONT, *cluster.nodes)
    time.sleep(4)
    cluster.kill(*cluster.nodes)
    for name in cluster.nodes:
        if not os.environ.get("SAME_DISKS"):  # The control.
            cluster.wipe(name)
            (cluster.folder / f"{name}.old").rename(cluster.folder / name)
    cluster.start(*cluster.nodes)
    status, output = cluster.call("wait", job, limit=90)[0], cluster.call("logs", job)[1].strip()
    verdict(status == 125 or (status, output) == (0, "7260"), f"the job's status is {status}, and its sum is {output}")
