#!/usr/bin/env python3
"""A script for Debian's /bin/sh redirects a here-document of 100 KB into `run --detach`, and a slow named pipe into `run`.

Rank 0 reads what is piped or redirected into `run`. But dash sets up a redirection in the shell itself, so `run` takes it
for merely inherited, and does not send it. Both jobs fail. CONTROL=1 has bash run the same script.
"""
import os
import shutil
import subprocess

from rig import BIN, SCRATCH, Cluster, skip, verdict

if not shutil.which("dash"):
    skip("there is no dash")
script = f"""{BIN} run --detach wc -- -l > id <<END
$(seq 20000)
END
{BIN} wait $(cat id); {BIN} logs $(cat id)
mkfifo rows
(sleep 1; seq 7) > rows &
{BIN} run wc -- -l < rows
wait
"""
with Cluster() as cluster:
    done = subprocess.run(["bash" if os.environ.get("CONTROL") else "dash", "-c", script], cwd=SCRATCH, stdin=subprocess.DEVNULL, text=True,
                          env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, capture_output=True, timeout=40, check=False)
verdict(done.stdout.split() == ["20000", "7"], f"the jobs counted {done.stdout.split()}, and said {done.stderr[-300:]!r}")
