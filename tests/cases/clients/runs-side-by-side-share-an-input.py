#!/usr/bin/env python3
"""Several runs at once inherit one standard input. Each job must get all of it, and so must the script afterwards."""
from client_rig import shell
from rig import Cluster, verdict

RUNS = "{ xargs -a list -P3 -I@ tidewater run md5sum; md5sum; }"
wrong = {}
with Cluster(nodes=2, cpus=1) as cluster:
    for way in f"{RUNS} < big", f"cat big | {{ until read -t 0; do sleep 0.05; done; {RUNS}; }}":
        status, out, err = shell(cluster, f"seq 3 > list; seq 3000000 > big; md5sum < big; {way}")
        if status or out.splitlines() != out.splitlines()[:1] * 5:
            wrong[way] = status, out, err
verdict(not wrong, f"these went wrong: {wrong}")
