#!/usr/bin/env python3
"""Snakemake's user has a variable that is not UTF-8, such as an OLDPWD with an old folder's name. No rule uses it.

Promise: a workflow runs on the cluster unchanged, and a variable that stays behind is named.
Trigger: that variable. CONTROL=1 spells it in UTF-8.
Cause: the plugin gave `--env=NAME` for every variable, and `run` refused this one, saying wrongly that it was not set.
"""

import os

from rig import SCRATCH, Cluster, verdict
from snakemake_rig import snakemake

os.environb[b"LAST_FOLDER"] = "/data/Müller".encode(
    "utf-8" if os.environ.get("CONTROL") else "latin-1"
)
work = SCRATCH / "work"
work.mkdir()
(work / "Snakefile").write_text(
    'rule one:\n    output: "out"\n    shell: "echo done > out"\n'
)
with Cluster(nodes=2, cpus=1) as cluster:
    status, printed = snakemake(work, cluster)
verdict(
    status == 0 and (bool(os.environ.get("CONTROL")) or "LAST_FOLDER" in printed),
    f"Snakemake gave {status} and {[it for it in printed.splitlines() if it.startswith('error')]}",
)
