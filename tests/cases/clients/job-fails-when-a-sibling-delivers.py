#!/usr/bin/env python3
"""A job writes in a folder of 6,000 results, in which another job's result has arrived meanwhile, as in any large workflow.

So large a folder is listed only when it is wanted. By then it has changed, and the job fails. With CONTROL=1 it has 60 results.
"""
from client_rig import CONTROL, PROJECT, shell, text_of, write
from rig import Cluster, verdict

write({f"results/{number}": "" for number in range(60 if CONTROL else 6000)})
with Cluster(nodes=2, cpus=1) as cluster:
    _, _, err = shell(cluster, "tidewater run sh -- -c 'echo begun; sleep 8; echo 1 > results/mine' | { read; touch results/other; cat; }")
verdict(text_of(PROJECT / "results/mine") == "1\n", f"the job said {err!r}")
