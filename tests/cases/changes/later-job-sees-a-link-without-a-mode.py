#!/usr/bin/env python3
"""A link that an earlier job made must have the mode 777 in a later one, or `tar` and `find -perm` give other results."""
from change_rig import WORK, write
from rig import Cluster, verdict

write({"target": "text\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("--input=.", "ln", "--", "-s", "target", "link", cwd=WORK)
    ran = cluster.call("run", "--after", first, "stat", "--", "-c", "%a %s", "link", cwd=WORK)
verdict(ran[:2] == (0, "777 6\n"), f"the later job gave {ran}")
