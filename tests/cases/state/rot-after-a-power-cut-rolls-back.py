#!/usr/bin/env python3
"""A single machine loses power, and with it all that its journal had not synced. The last batch then rots. It had a value
that the job has printed, so the store must not take the rot for a torn write. The job must go on with that value."""
import shutil
import subprocess
from pathlib import Path

from journal_pages import PAGE, end_of_batches, spoil, start_stamp
from rig import SCRATCH, Cluster, verdict

cluster, shim, synced = Cluster(nodes=1), SCRATCH / "synced-journal.so", SCRATCH / "synced"
subprocess.run(["gcc", "-shared", "-fPIC", "-O2", Path(__file__).with_name("synced-journal.c"), "-o", shim], check=True)
cluster.env["node0"] = {"LD_PRELOAD": str(shim), "SYNCED": str(synced)}
cluster.commands["node0"].append("--single-machine")
with cluster:
    job, journal = start_stamp(cluster), cluster.folder / "node0/chains/journal"
    cluster.kill("node0")
    shutil.copy(synced, journal)
    spoil(journal, end_of_batches(journal) - PAGE, 8)
    cluster.start("node0")
    status, _, err = cluster.call("wait", job)
    lines = cluster.call("logs", job)[1].split()
    verdict(status == 0 and lines == lines[:1] * 2, f"the job had status {status}, and printed {lines}. {err.strip()}")
