#!/usr/bin/env python3
"""A job in a subfolder runs after one in the folder above, and rewrites and removes its files. The second cannot be fetched first.
Fetching both, and the first again, must leave what the second did."""
from change_rig import WORK, texts, write
from rig import Cluster, verdict

write({"part/table": "old\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("sh", "--", "-c", "echo first > part/table; echo lock > part/lock", cwd=WORK)
    second = cluster.detach(f"--after={first}", "--with=rm", "sh", "--", "-c", "echo second > table; rm lock", cwd=WORK / "part")
    cluster.call("wait", second)
    replies = [cluster.call("fetch", job, cwd=WORK / folder) for job, folder in [(second, "part"), (first, ""), (second, "part"), (first, "")]]
is_refused = replies[0][0] == 125 and first in replies[0][2]
verdict(is_refused and [it[0] for it in replies[1:]] == [0] * 3 and texts() == {"part/table": "second\n"}, f"they left {texts()}, and gave {replies}")
