#!/usr/bin/env python3
"""A rule is stopped halfway for a file that was not sent. Run again with the flag, as `run` advises, `make` must give its native result."""
from change_rig import HOME, WORK, texts, write
from rig import Cluster, verdict

write({"Makefile": "all.txt: a\n\tcat a ../b > all.txt\n", "a": "a\n"})
write({"b": "b\n"}, HOME)
with Cluster(nodes=2, cpus=1) as cluster:
    statuses = [cluster.call("run", *flags, "make", cwd=WORK)[0] for flags in ([], ["--input", "../b"])]
found = texts().get("all.txt")
verdict((statuses, found) == ([125, 0], "a\nb\n"), f"the runs gave {statuses}, and left {found!r}")
