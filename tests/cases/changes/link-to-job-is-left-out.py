#!/usr/bin/env python3
# Expected to fail.
"""A symbolic link to `/job` arrives, as one to the working folder's own path does, and as it did under 0.3.0.

Promise: `/job` is another name for the working folder, and a link to that arrives as a link (PROGRAMS.md).
Trigger: its text is just `/job`. With CONTROL=1 it is `$PWD`.
Cause: `name` in crates/cli/src/results/links.rs resolves `/job` only before a text's last part, so `lead_to` is given `/job` itself.
"""

import os

from rig import SCRATCH, Cluster, verdict

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
work = SCRATCH / "work"
work.mkdir()
(work / "raw").write_text("text\n")
script = (
    f"mkdir out; ln -s {'$PWD' if os.environ.get('CONTROL') else '/job'} out/inputs"
)
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call(
        "run",
        "--with=ln",
        "--with=mkdir",
        "--input=raw",
        "sh",
        "--",
        "-c",
        script,
        cwd=work,
    )
verdict((work / "out/inputs/raw").exists(), f"the job gave {status} and {err!r}")
