#!/usr/bin/env python3
# Needs root.
"""A thread has a file, prints the time, and is too large for its nodes' disks, which are tmpfs. So each checkpoint fails after a few seconds.
One `cancel` must end the job and deliver the file. With an argument, the thread prints nothing more."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("ticking-result.c"))
cluster, mounted = Cluster(nodes=2), []
try:
    for name in cluster.nodes:
        cluster.commands[name] += ["--link", "300Mbit"]
        (cluster.folder / name).mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=150m", "tmpfs", cluster.folder / name]).returncode:
            cannot_tell("cannot mount a tmpfs")
        mounted.append(cluster.folder / name)
    with cluster:
        job = cluster.detach("--checkpoint-every", "never", program, "--", *sys.argv[1:])
        until(lambda: "written" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
        began = time.time()
        cluster.call("cancel", job, limit=5)
        status = cluster.call("wait", job, limit=50)[0]
        took, refused = time.time() - began, sum(cluster.log(name).count("refused a checkpoint") for name in cluster.nodes)
        is_whole = status == 130 and cluster.call("fetch", job)[0] == 0 and (SCRATCH / "result").read_text() == "42\n"
        verdict(is_whole, f"{took:.0f} s after the cancel, and after {refused} refusals of checkpoints, the job has status {status} (None is a hang)")
finally:
    for folder in mounted:
        subprocess.run(["umount", "-l", folder])
