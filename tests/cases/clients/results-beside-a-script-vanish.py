#!/usr/bin/env python3
"""A project lies under /tmp, as the README's do. Its script begins with `cd "$(dirname "$0")"`, and writes a result there.

What is shipped is read-only at its own path (N2), so the write should be refused with a notice, as it is under /home, or else be
delivered (C2). Here it goes to the thread's scratch folder. The job succeeds, says nothing, and delivers no file.
CONTROL=1 leaves out the `cd`.
"""
# Expected to fail.
import tempfile
from pathlib import Path

from client_rig import CONTROL, write
from rig import SCRATCH, Cluster, verdict

with tempfile.TemporaryDirectory(dir=SCRATCH if SCRATCH.is_relative_to("/tmp") else "/tmp") as folder, Cluster(nodes=2) as cluster:
    write({"run.sh": "#!/bin/bash -e\n" + ("" if CONTROL else 'cd "$(dirname "$0")"\n') + "echo 42 > result.txt\n"}, Path(folder))
    status, _, err = cluster.call("run", "--with=dirname", "./run.sh", cwd=folder)
    has_come = Path(folder, "result.txt").exists()
verdict(has_come or not CONTROL and "result.txt" in err, f"the job gave {status} and {err!r}, and its result {'came' if has_come else 'is gone'}")
