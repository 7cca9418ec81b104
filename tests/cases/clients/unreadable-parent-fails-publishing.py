#!/usr/bin/env python3
"""A job publishes in `home/ann/results`. The nodes may write there, and may pass through `ann` but not list it, as with mode 0711.

The files should be published (D5). The check at submission passes. After the job's whole run, each file is renamed into place, the
sync of every parent folder fails, and the job ends with 125 and some files missing. CONTROL=1 lets the nodes list that folder.
"""
# Expected to fail.
import os

from rig import Cluster, verdict
from store_rig import CONTROL, SHARED, allowing

cluster, results = Cluster(), SHARED / "home/ann/results"
results.mkdir(parents=True)
results.parent.chmod(0o755 if CONTROL else 0o111)
if os.geteuid() == 0:
    cluster.wrappers = {node: ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] for node in cluster.nodes}
with allowing(cluster):
    status, _, err = cluster.call("run", f"--output={results.as_uri()}", "bash", "--", "-c", "for i in {1..40}; do echo $i > $i.txt; done")
results.parent.chmod(0o755)
count = len(list(results.glob("*.txt")))
verdict((status, count) == (0, 40), f"the job gave {status} and published {count} of 40 files, with {err[-250:]!r}")
