#!/usr/bin/env python3
"""A user leaves out the `--`, and writes `tidewater run --input rows.txt head -n 2 rows.txt`.

`run` accepts arguments without `--`, so it should give them all to the program, or refuse (C2). It takes `-n 2` for its own flag,
runs `head rows.txt` twice, prints six lines, and exits with 0. CONTROL=1 has the `--`.
"""
# Expected to fail.
from client_rig import CONTROL, PROJECT, write
from rig import Cluster, verdict

write({"rows.txt": "a\nb\nc\n"})
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "--input", "rows.txt", "head", *["--"] * CONTROL, "-n", "2", "rows.txt", cwd=PROJECT)
    was_refused = status == 125 and not CONTROL and not cluster.listing("jobs")
verdict(was_refused or (status, out) == (0, "a\nb\n"), f"it gave {status}, {out!r} and {err!r}")
