#!/usr/bin/env python3
"""A Makefile's rule is `tidewater run`. Its input is touched, and the job writes the same bytes again. The target keeps its old time, so make runs it for ever.

"A file has the time at which the job changed it" (CHANGELOG). With CONTROL=1 there is --overwrite.
"""
from client_rig import CONTROL, need, shell, write
from rig import Cluster, verdict

need("make")
write({"in": "b\na\n", "Makefile": f"out: in\n\ttidewater run {'--overwrite' * CONTROL} --input in sort -- -o out in\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = shell(cluster, "make && touch -d '-2 hours' out && touch -d '-1 hour' in && make && make -q")
verdict(status == 0, f"after the rule has run again, make -q gives {status} {err}")
