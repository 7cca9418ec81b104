#!/usr/bin/env python3
# Expected to fail.
"""Children write a file each, print, and send their parent a message that they are done; the parent exits when it has all eight.
Every file and line should arrive, as they would from any threads (docs/PROGRAMS.md: `fetch` gets a thread's files "once it has exited or its job has ended").
With no fault at all, files and lines are missing, and `run` and `fetch` both exit 0 and say nothing."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))


def attempt(joins):
    folder = Path(tempfile.mkdtemp(dir=SCRATCH))
    status, out, err = cluster.call("run", "--output-dir", folder, program, "--", "farm", joins)
    return status, len(list(folder.iterdir())), len(out.splitlines()), err.strip()


with Cluster(nodes=3) as cluster:
    if (control := attempt(joins=1))[:3] != (0, 8, 400):
        cannot_tell(f"even with joins, the status, files and lines were {control}")
    runs = [attempt(joins=0) for _ in range(10)]
    short = [(files, lines) for status, files, lines, err in runs if status == 0 and not err and (files, lines) != (8, 400)]
    verdict(not short, f"{len(short)} of 10 runs exited 0 in silence without all 8 files and 400 lines; they had {short}")
