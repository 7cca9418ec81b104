#!/usr/bin/env python3
"""Even tasks leave files, and odd ones empty folders of the same names. One keeps each name, and the others get suffixes (STORES.md, Publishing).
With CONTROL=1 the tasks run one at a time."""
from connector_rig import CONTROL, SHARED, allowing

# isort: split
from rig import Cluster, verdict

SCRIPT = "if ((TIDEWATER_INDEX % 2)); then mkdir r{1..30}; else for name in r{1..30}; do echo $TIDEWATER_INDEX > $name; done; fi"
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    for nth in range(30):
        status, _, err = cluster.call("run", "--array=0-3" + "%1" * CONTROL, f"--output={SHARED.as_uri()}/{nth}/", "--with=mkdir", "bash", "--", "-c", SCRIPT)
        if status != 0:
            verdict(False, f"array {nth} gave {status}: {err.splitlines()[-1]}")
verdict(True, "every array was published")
