#!/usr/bin/env python3
# Needs root.
"""One node of four has no room on its disk for a job's input. Its rank starts on another node, and the job succeeds. (Needs root, for a tmpfs.)"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
data = SCRATCH / "data.bin"
data.write_bytes(bytes([1]) * 40_000_000)
cluster = Cluster(nodes=4)
disk = cluster.folder / "node0"
disk.mkdir()
if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk]).returncode:
    cannot_tell("cannot mount a tmpfs")
try:
    with cluster:
        job = cluster.detach("-n", 4, "--input", data, program, "--", "sum", "data.bin")
        status, _, err = cluster.call("wait", job, limit=60)
        if status is not None:
            verdict(status == 0, f"the job ended with status {status} {err.strip()}")
        info, threads = cluster.listing("jobs")[0], cluster.listing("threads", job)
        drained = cluster.call("drain", "node0", limit=25)[0]
        verdict(False, f"after 60 s the job is {info['state']}, waiting: {info['waiting']}, with threads "
                       f"{[(thread['node'], thread['state']) for thread in threads]}; drain had status {drained}")
finally:
    subprocess.run(["umount", "-l", disk])
