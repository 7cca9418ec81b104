#!/usr/bin/env python3
# Needs root.
"""A job that recovers as a whole is cancelled while the controller's disk is full, so its files wait for room. Its two holders are then replaced, one long after the other.
The lost copy must be rebuilt in between, and the files must arrive once there is room. With the argument `thread` the job recovers thread by thread. The disk is a tmpfs."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
cluster = Cluster(nodes=4)
(disk := cluster.folder / "head0").mkdir()
if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk]).returncode:
    cannot_tell("cannot mount a tmpfs")
try:
    with cluster:
        job = cluster.detach("-n", 2, "--recovery", (sys.argv[1:] or ["job"])[0], program, "--", "file-and-wait", 8)
        until(lambda: cluster.call("logs", job)[1].count("written") == 2, 30) or cannot_tell("the job did not start")
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free - (20 << 20)), disk / "filler"], check=True)
        cluster.call("cancel", job, limit=3)
        until(lambda: "cannot be stored" in (cluster.listing("jobs")[0]["waiting"] or ""), 20) or cannot_tell("the disk did not fill")
        thread = cluster.listing("threads", job)[0]
        healths = []
        for node in sorted(thread["holders"], key=lambda node: node == thread["node"]):
            healths.append(cluster.call("health", "--wait", limit=25)[0])
            print("replacing", node, [(it["node"], it["holders"]) for it in cluster.listing("threads", job)])
            cluster.kill(node)
            cluster.wipe(node)
            cluster.start(node)
        time.sleep(5)
        (disk / "filler").unlink()
        cluster.call("wait", job, limit=30)
        status, _, err = cluster.call("fetch", job, "--output-dir", SCRATCH / "files")
        files = sum(file.stat().st_size > 8 << 20 for file in (SCRATCH / "files").rglob("*"))
        verdict(healths == [0, 0] and (status, files) == (0, 2), f"`health --wait` gave {healths}, and `fetch` {status} with {files} of 2 files. {err.strip()}")
finally:
    subprocess.run(["umount", "-l", disk])
