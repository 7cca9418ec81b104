#!/usr/bin/env python3
"""In `tail -f list | while read x; do tidewater run ...; done` no job reads its standard input. But `run` waits for the pipe's end."""
# Expected to fail.
from client_rig import shell
from rig import Cluster, verdict

SCRIPT = "{ echo a; echo b; until [ -e ran ]; do sleep 0.1; done; } | { read x; until read -t 0; do sleep 0.05; done; timeout 15 tidewater run echo -- $x; touch ran; }"
with Cluster(nodes=2, cpus=1) as cluster:
    _, out, err = shell(cluster, f"export TMPDIR=$PWD; {SCRIPT}")
verdict(out == "a\n", f"within 15 s, run printed {out!r} and said {err!r}")
