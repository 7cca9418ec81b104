#!/usr/bin/env python3
# Needs root.
"""A node has 30 MiB free, which is room for seven ranges. Sixteen ranks each read an object of 4 MiB from S3.

The cache should keep within the room that there is, and the job go on (D4, D7). But all sixteen fetches begin, and fill the disk
with halves of ranges. A failed fetch never gives its room back, so none can ever finish, and the disk stays full.
CONTROL=1 gives the node 100 MiB.
"""
# Expected to fail.
import os
import shutil
import subprocess
import sys
import time

if os.geteuid() == 0 and not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, __file__], os.environ | {"HAS_OWN_MOUNTS": "1"})

from rig import Cluster, cannot_tell, skip, until, verdict
from s3 import Proxy, S3Server
from store_rig import CONTROL, about, allowing

RANKS, FREE_BYTES = 16, (100 if CONTROL else 30) << 20
if os.geteuid():
    skip("it needs root")
server, cluster = S3Server(), Cluster(nodes=1, cpus=2)
proxy, disk = Proxy(server), cluster.folder / "node0"
sums = sorted(f"{server.put(f'in/{rank}', os.urandom(4 << 20))}  in/{rank}" for rank in range(RANKS))
# Each reply takes about two seconds, as over a real link.
proxy.on_reply = lambda _, piece: time.sleep(len(piece) / (2 << 20)) or True
cluster.commands["node0"].append("--single-machine")
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], check=True)
try:
    with allowing(cluster, proxy.endpoint):
        job = cluster.detach("-n", RANKS, "--input=s3://bucket/in/", "--with=sleep", "--with=md5sum", "bash", "--", "-c", "echo began >&2; sleep 4; md5sum in/$TIDEWATER_RANK")
        if not until(lambda: "began" in cluster.call("logs", job)[2], 30):
            cannot_tell("the job did not start")
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - FREE_BYTES))
        status, why, out = cluster.call("wait", job, limit=75)[0], about(cluster, job).get("waiting"), cluster.call("logs", job)[1]
        free_bytes = shutil.disk_usage(disk).free
finally:
    subprocess.run(["umount", "-l", disk], check=False)
verdict((status, sorted(out.splitlines())) == (0, sums),
        f"within 75 s the job gave {status}, with {len(out.splitlines())} ranks done and {free_bytes} bytes free, saying {why!r}")
