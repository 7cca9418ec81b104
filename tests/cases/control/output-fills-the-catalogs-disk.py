#!/usr/bin/env python3
# Needs root.
"""One job writes more than the controller's disk holds. It must wait, and leave the catalog on the same disk room to commit, so that it can be cancelled.
Jobs that print little must go on. The disk is a tmpfs."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
cluster = Cluster(nodes=2)
disk = cluster.folder / "head0"
disk.mkdir()
if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", disk]).returncode:
    cannot_tell("cannot mount a tmpfs")
try:
    with cluster:
        hog = cluster.detach(program, "--", "file", 64)
        cluster.call("wait", hog, limit=10)
        until(lambda: "cannot be stored" in (cluster.listing("jobs")[0]["waiting"] or ""), 30) or cannot_tell("the disk did not fill")
        # The large job's last batch may have left a little room.
        size = shutil.disk_usage(disk)
        (disk / "filler").write_bytes(bytes(max(0, size.free - size.total // 8)))
        if (printed := cluster.call("run", program, "--", "tick", 2, limit=20))[:2] != (0, "tick 0\ntick 1\n"):
            verdict(False, f"a job of two lines gave {printed}")
        # Ordinary work for the catalog, which has only the few pages that its file happened to have spare.
        for number in range(20):
            if cluster.call("run", "--detach", "-n", 40, program, "--", "tick", 1, "x" * 20_000, limit=20)[0] != 0:
                break
        status, _, err = cluster.call("cancel", "--force", hog, limit=30)
        print(cluster.log("head0").splitlines()[-1])
        verdict(status == 0, f"after {number} more jobs, cancel had status {status}: {err.strip()}")
finally:
    subprocess.run(["umount", "-l", disk])
