#!/usr/bin/env python3
"""A job's files have been listed once, and then the only copy of its output is damaged. `fetch` must then say so at once, as the guide has it,
whether the copy was cut short or a byte in its middle has rotted."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))


def rot(segment):
    with open(segment, "r+b") as file:
        file.seek(2 << 20)
        byte = file.read(1)[0]
        file.seek(2 << 20)
        file.write(bytes([byte ^ 1]))


def truncate(segment):
    os.truncate(segment, 2 << 20)


for damage in (truncate, rot):
    with Cluster(nodes=2) as cluster:
        job = cluster.detach(program, "--", "file", 4)
        if cluster.call("wait", job)[0] != 0 or cluster.call("fetch", "--output-dir", SCRATCH / "first", job)[0] != 0:
            cannot_tell("the job did not succeed")
        [segment] = (cluster.folder / "head0/output").iterdir()
        damage(segment)
        status, _, err = cluster.call("fetch", "--output-dir", SCRATCH / "second", job, limit=40)
        if status != 125:
            verdict(False, f"after {damage.__name__}, fetch had status {status} after up to 40 s {err.strip()}")
verdict(True, f"fetch said: {err.strip()}")
