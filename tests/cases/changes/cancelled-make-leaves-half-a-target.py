#!/usr/bin/env python3
"""`make` is ended in the middle of a rule. Natively it deletes the half-made target, so the next `make` must not take that for done."""
from change_rig import WORK, texts, write
from rig import Cluster, verdict

write({"Makefile": "out:\n\techo half > out; sleep $(NAP); echo rest >> out\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.call("run", "--time", "5s", "make", "--", "NAP=60", cwd=WORK)[0]
    second = cluster.call("run", "make", "--", "NAP=0", cwd=WORK)[0]
found = texts().get("out")
verdict((first, second, found) == (124, 0, "half\nrest\n"), f"the runs gave {first} and {second}, and left {found!r}")
