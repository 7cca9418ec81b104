#!/usr/bin/env python3
# Needs root.
"""A controller and its etcd member share a disk, and a job's output fills it up to the reserve. The member is then restarted, and must come to vote again.
The disk is a small tmpfs, whose reserve is 50 MiB. With the argument `control` room is made first."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, cluster, disk = build(Path(__file__).with_name("jobs.c")), Cluster(nodes=2, heads=3), SCRATCH / "disk"
disk.mkdir()
if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk]).returncode:
    cannot_tell("cannot mount a tmpfs")
free_mib, voting = lambda: shutil.disk_usage(disk).free >> 20, disk / "etcd0/voting"
votes = lambda: voting.exists() and voting.read_text() == str(cluster.running["etcd0"].pid)
try:
    for name in ("head0", "etcd0"):
        (disk / name).mkdir()
        (cluster.folder / name).symlink_to(disk / name)
    with cluster:
        until(votes, 30) or cannot_tell("the member never voted")
        (disk / "filler").write_bytes(bytes(free_mib() - 70 << 20))
        cluster.call("wait", cluster.detach(program, "--", "file", 40))
        until(lambda: free_mib() < 60, 30) or cannot_tell("the output did not fill the disk")
        if sys.argv[1:]:
            (disk / "filler").unlink()
        cluster.kill("etcd0")
        time.sleep(1)
        cluster.start("etcd0")
        has_joined = until(votes, 20)
        verdict(has_joined, f"with {free_mib()} MiB free, the member {'votes' if has_joined else 'has no vote after 20 s'}")
finally:
    subprocess.run(["umount", "-l", disk])
