#!/usr/bin/env python3
"""A batch script can copy and clear `$TMPDIR/*`. That touches none of its user's files, even if the project lies in /tmp."""
# Needs root.
import os
import subprocess

from rig import BIN, SCRATCH, Cluster, missed, verdict

(SCRATCH / "job.sbatch").write_text("""#!/bin/bash
#SBATCH --job-name=sort
set -e
sort data > "$TMPDIR/sorted"; cp "$TMPDIR"/* .; rm -rf "${TMPDIR:?}"/*
echo scratch > "$TMPDIR/left"
""")
# All that the client can remove is on a /tmp that only it has.
client = """exec 3< "$1" 4< "$TIDEWATER_CONFIG" 5< job.sbatch; mount -t tmpfs tmp /tmp || exit 99
mkdir /tmp/home /tmp/project && cd /tmp/project && cat <&3 > /tmp/home/tidewater && chmod +x /tmp/home/tidewater || exit 99
cat <&4 > /tmp/home/config; cat <&5 > job.sbatch; seq 3 > data; echo only copy > thesis.tex
export HOME=/tmp/home TIDEWATER_CONFIG=/tmp/home/config
~/tidewater run job.sbatch; echo status $?; ls; ls /tmp
cd /tmp; ~/tidewater run ls"""
with Cluster(nodes=2, cpus=1) as cluster:
    done = subprocess.run(["unshare", "--mount", "sh", "-c", client, "sh", BIN], cwd=SCRATCH, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)},
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=170, check=False)
"status" in done.stdout or missed(f"the client did not run: {done.stderr!r}")
found = " ".join(done.stdout.split())
verdict(found == "status 0 data job.sbatch sorted thesis.tex home project home project", f"the client printed {found!r} and {done.stderr!r}")
