#!/usr/bin/env python3
"""A script with over 1 MiB piped into it has one `run`, inside `<(...)`. Nothing else reads the pipe."""
# Expected to fail.
from client_rig import CONTROL, shell
from rig import Cluster, verdict

LINES = 500 if CONTROL else 500000
with Cluster(nodes=2, cpus=1) as cluster:
    _, out, err = shell(cluster, f"seq {LINES} | bash -c 'sort <(tidewater run wc -- -l); true'")
verdict(out == f"{LINES}\n", f"it printed {out!r}, and {err[-200:]!r}")
