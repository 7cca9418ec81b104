#!/usr/bin/env python3
# Needs root.
"""Of three heads, the leader has 20 MiB left above its reserve, and the others have plenty. A job reads a file of 45 MiB that the job before it wrote.

The leader must give way to one that has room for the copy. With CONTROL=1 no disk is filled.
"""
import atexit
import http.client
import ssl
import subprocess

from operator_rig import CONTROL, enter_own_mounts, fill
from rig import SCRATCH, Cluster, cannot_tell, until, verdict

enter_own_mounts()
cluster, folder = Cluster(nodes=2, heads=3), SCRATCH / "project"
folder.mkdir()
disks = [cluster.folder / f"head{nth}" for nth in range(3)]
for disk in disks:
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400M", "head", disk], check=True)  # An eighth is the reserve.
    atexit.register(subprocess.run, ["umount", "-l", disk])


def leads(url):
    connection = http.client.HTTPSConnection(url.removeprefix("https://"), context=ssl._create_unverified_context())
    connection.request("GET", "/readyz")
    return connection.getresponse().status == 200


with cluster:
    first = cluster.detach("--with=seq", "--with=cksum", "sh", "--", "-c", "seq 6000000 > big; cksum big", cwd=folder)
    cluster.call("wait", first, limit=120)[0] == 0 or cannot_tell("the first job failed")
    leaders = until(lambda: [disk for disk, url in zip(disks, cluster.urls) if leads(url)], 30) or cannot_tell("nobody leads")
    CONTROL or fill(leaders[0], 70)
    status, out, err = cluster.call("run", "--after", first, "--with=cksum", "sh", "--", "-c", "cksum big", cwd=folder, limit=120)
    verdict((status, out) == (0, cluster.call("logs", first)[1]), f"the later job gave {status}: {' '.join(err.split())}")
