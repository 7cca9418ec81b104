#!/usr/bin/env python3
"""Seven small probes are run natively and as jobs. Each must give the same answer, but for two calls that must fail with a line on standard error."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
PROBES = ["MADV_REMOVE", "MADV_DONTNEED-on-data", "MAP_32BIT", "renamed-current-folder", "dev-stdin-after-freopen",
          "RUSAGE_CHILDREN", "x87-flags-across-the-gate"]
program = build(HERE / "faked-calls.c", "-lm")
(SCRATCH / "native").mkdir()
wrong = []
with Cluster(nodes=2) as cluster:
    for probe in PROBES:
        native = subprocess.run([program, probe], cwd=SCRATCH / "native", capture_output=True, text=True, check=True).stdout
        status, out, err = cluster.call("run", program, "--", probe)
        is_refused = probe in ("MADV_REMOVE", "MAP_32BIT") and out == "refused\n" and probe in err
        if status != 0 or not (out == native or is_refused):
            wrong.append(f"{probe} gives {out.strip()} for {native.strip()}")
verdict(not wrong, "; ".join(wrong) or "every probe agreed, or was refused")
