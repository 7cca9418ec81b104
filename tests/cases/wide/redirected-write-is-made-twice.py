#!/usr/bin/env python3
"""With --cpus, one OS thread's printing waits for room. Another calls `dup2` onto descriptor 1, or reads the descriptor that the
first has given to `sendfile`. Each line is either printed or in the file, and none is both. Arguments choose between those calls."""
import sys
from pathlib import Path

from rig import SCRATCH, Cluster, build, verdict

LINES = [f"{number:63}\n" for number in range(1 << 18)]
program = build(Path(__file__).with_name("redirects.c"), "-pthread")
with Cluster(nodes=2, cpus=2) as cluster:
    for way in sys.argv[1:] or ["dup2", "sendfile"]:
        (SCRATCH / way).mkdir()
        (SCRATCH / way / "lines").write_text("".join(LINES))
        status, out, err = cluster.call("run", "--cpus", 2, program, "--", way, cwd=SCRATCH / way, limit=300)
        if status != 0:
            verdict(False, f"{way}: status {status}: {err}")
        filed = (SCRATCH / way / "file").read_text()
        if sorted((out + filed).splitlines(keepends=True)) != LINES:
            verdict(False, f"{way}: the {len(out)} bytes that were printed and the {len(filed)} in the file are not each line once")
verdict(True, "each line arrived once")
