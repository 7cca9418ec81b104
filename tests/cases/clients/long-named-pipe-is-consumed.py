#!/usr/bin/env python3
"""A script reads over 1 MiB from a named pipe, and calls `run` for a job that reads none of it. The rest must still be the script's."""
# Expected to fail.
from client_rig import shell
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    _, out, err = shell(cluster, "mkfifo rows; seq 500000 > rows & { read x; tidewater run echo -- $x; wc -l; } < rows")
verdict(out == "1\n499999\n", f"the script printed {out!r}, and run said {err!r}")
