#!/usr/bin/env python3
# Needs root.
"""A job has finished, and its large file lies on two of three nodes. The disk of one of them dies, so that every call gives EIO,
while its node stays up. Fifteen seconds later the operator asks `health`, is told that a machine may be lost, and replaces the other.
The file should survive, or `health` should have said no. Instead the file is lost for good.

The nodes are first left idle until their scrubs are a minute apart, as they are in any cluster that has been up for a while.
CONTROL=1 leaves the disk alone."""
import fcntl
import os
import struct
import subprocess
import time
from contextlib import ExitStack

from file_steps import fetches_whole, finish, replicas
from rig import SCRATCH, Cluster, until, verdict

FS_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2
cluster = Cluster(nodes=3, cpus=1)
with ExitStack() as stack:
    for node in cluster.nodes:
        image = SCRATCH / f"{node}.img"
        (cluster.folder / node).mkdir()
        subprocess.run(["mkfs.ext4", "-q", image, "600M"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image, cluster.folder / node], check=True)
        stack.callback(subprocess.run, ["umount", "-l", cluster.folder / node], check=False)
    stack.enter_context(cluster)
    began = time.time()
    job = finish(cluster, "write out 50")
    dying, other = replicas(cluster)

    def bytes_read():
        with open(f"/proc/{cluster.running[dying].pid}/io") as counters:
            return int(counters.readline().split()[1])

    # The disk dies just after a scrub, so that the next is at least 30 s away.
    scrubs = 0
    while time.time() < began + 46 or not scrubs:
        before = bytes_read()
        scrubs += bool(until(lambda before=before: bytes_read() > before + (45 << 20), 95))
        if not scrubs:
            break
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        disk = os.open(cluster.folder / dying, os.O_RDONLY)
        fcntl.ioctl(disk, FS_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(disk)
    time.sleep(15)
    if cluster.call("health")[0] != 0:
        cluster.kill(dying)
    status, out, _ = cluster.call("health", "--wait", limit=30)
    status == 0 or verdict(False, f"the copy was not made again on the third node: {out}")
    cluster.kill(other)
    subprocess.run(["find", cluster.folder / other, "-mindepth", "1", "-delete"], check=True)
    cluster.start(other)
    health = cluster.call("health", "--wait", limit=20)[0]
    is_whole, said = fetches_whole(cluster, job, 50, limit=20)
    verdict(is_whole, f"`health` allowed the loss of a machine; after it, `health` had status {health}, and {said}")
