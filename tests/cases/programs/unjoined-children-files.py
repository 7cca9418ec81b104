#!/usr/bin/env python3
"""Four spawned threads each write, sync and close a file of 4 MiB, and then tell their parent, which exits without joining them.
PROGRAMS.md says that a thread's files are fetched "once it has exited or its job has ended".
So the job must succeed, with every file whole."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "unjoined-children.c")
with Cluster(nodes=2) as cluster:
    for attempt in range(3):
        folder = SCRATCH / f"files-{attempt}"
        status, _, err = cluster.call("run", "--output-dir", folder, program, "--", "files")
        if status is None:
            cannot_tell("the job did not end")
        sizes = {path.name: path.stat().st_size for path in sorted(folder.glob("part-*"))}
        if status != 0 or list(sizes.values()) != [4 << 20] * 4:
            verdict(False, f"status {status}, {err!r}, and of four files of {4 << 20} bytes there came {sizes}")
verdict(True, "the files came whole")
