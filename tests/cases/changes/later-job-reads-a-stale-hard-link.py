#!/usr/bin/env python3
"""Two of the user's names are one file, and two jobs of a chain each append to one. A third job must see both lines under both names, which stay one file."""
from change_rig import WORK, texts, write
from rig import Cluster, verdict

BOTH = "old\nfirst\nsecond\n"

write({"one": "old\n"})
(WORK / "two").hardlink_to(WORK / "one")
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("--input=.", "sh", "--", "-c", "echo first >> one", cwd=WORK)
    second = cluster.detach("--input=.", "--after", first, "sh", "--", "-c", "echo second >> two", cwd=WORK)
    ran = cluster.call("run", "--after", second, "cat", "--", "one", "two", cwd=WORK)
verdict(ran[:2] == (0, BOTH * 2) and texts() == {"one": BOTH, "two": BOTH} and (WORK / "one").samefile(WORK / "two"), f"the third job gave {ran[:2]}, and the folder has {texts()}")
