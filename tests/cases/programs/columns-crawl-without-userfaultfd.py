#!/usr/bin/env python3
"""A program reads the columns of a mapped matrix of 150 MiB from the bottom up, on an idle node of 2 GiB that is denied userfaultfd. It should take
about a second, as it does from the top down. The worker once emptied its cache at every 512th run of blocks, so every read was a fault."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("columns.c"))
data = SCRATCH / "data.bin"
data.write_bytes((1).to_bytes(8, "little") * (1200 * 16384))
cluster = Cluster(nodes=2, cpus=2)
cluster.wrappers = dict.fromkeys(cluster.nodes, [] if sys.argv[1:] == ["with-userfaultfd"] else WITHOUT_USERFAULTFD)
with cluster:
    for way in "down", "up":
        job, began = cluster.detach("--input", data, program, "--", way), time.time()
        status = cluster.call("wait", job, limit=30)[0]
        _, out, err = cluster.call("logs", job)
        said = f"going {way} gave status {status} (None is a hang) after {time.time() - began:.0f} s, with {err.count('.')} of 2000 columns done"
        if (status, out) != (0, "2400000\n"):
            verdict(False, said)
        print(said)
verdict(True, "both ways gave the right sum in time")
