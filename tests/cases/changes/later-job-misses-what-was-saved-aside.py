#!/usr/bin/env python3
"""`results` is a link to another disk, so `run` saves a job's table aside. A job that runs after it must read the new table,
and `--apply-in` then applies both jobs there."""
from change_rig import HOME, WORK, texts, write
from rig import Cluster, verdict

write({"table": "old\n"}, HOME / "disk")
(WORK / "results").symlink_to(HOME / "disk")
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("--input=../disk", "sh", "--", "-c", "echo new > results/table", cwd=WORK)
    cluster.call("wait", first)
    cluster.call("fetch", first, cwd=WORK)
    script = "cat results/table; echo more >> results/table"
    status, out, err = cluster.call("run", f"--after={first}", "--input=../disk", "--apply-in=results", "sh", "--", "-c", script, cwd=WORK)
found = texts(HOME / "disk")
verdict((status, out, found) == (0, "new\n", {"table": "new\nmore\n"}), f"status {status}, {out!r} and {err!r}, and the disk has {found}")
