#!/usr/bin/env python3
"""A project lies in a folder under /tmp. Its script does `cd "$(dirname "$0")"`, writes a result, and is run as `./run.sh`.

In a job `$0` is the absolute path, so the script leaves /job for its shipped folder. That is said to be read-only, but
under /tmp it is scratch. The write succeeds, and the job ends with status 0, no file and no notice.
"""
import subprocess
import tempfile
from pathlib import Path

from as_job import CONTROL
from rig import Cluster, verdict

with tempfile.TemporaryDirectory(dir="/tmp") as folder:
    script = Path(folder, "run.sh")
    script.write_text('#!/bin/bash\nset -e\ncd "$(dirname "$0")"\necho 42 > result.txt\n')
    script.chmod(0o755)
    if CONTROL:
        status, err = subprocess.run(["./run.sh"], cwd=folder, check=False).returncode, ""
    else:
        with Cluster(nodes=2, cpus=1) as cluster:
            status, _, err = cluster.call("run", "--with", "dirname", "./run.sh", cwd=folder)
    is_there = Path(folder, "result.txt").exists()
    verdict(status == 0 and is_there or "result.txt" in err, f"status {status}, result.txt {'arrived' if is_there else 'is missing'}, and notices {err!r}")
