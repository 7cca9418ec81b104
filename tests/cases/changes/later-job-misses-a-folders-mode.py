#!/usr/bin/env python3
"""A job writes in a folder and a log, which its sibling or its user makes private. A job after both sees those modes, and the folder's new time."""
import os

from change_rig import WORK, write
from rig import Cluster, verdict

# Whichever job counts as the first, for one of each pair it is the one that only writes.
write({"a/old": "", "b/old": "", "c/old": "", "a.log": "old\n", "b.log": "old\n"})
for name in "ab":
    os.utime(WORK / name, (1000, 1000))
scripts = [f"chmod 700 {one} {one}.log; echo secret > {other}/new; echo more >> {other}.log; : > c/{one}" for one, other in ("ab", "ba")]
with Cluster(nodes=2, cpus=1) as cluster:
    jobs = [cluster.detach("--with=chmod", "--input=.", "sh", "--", "-c", it, cwd=WORK) for it in scripts]
    (WORK / "c").chmod(0o700)
    script = "stat -c %a a b c *.log; cat *.log; find a b -maxdepth 0 -newermt 2001-01-01"
    later = cluster.detach(*(f"--after={it}" for it in jobs), "--with=stat", "--with=cat", "--with=find", "sh", "--", "-c", script, cwd=WORK)
    ended, printed = cluster.call("wait", later), cluster.call("logs", later)[1]
verdict((ended[0], printed) == (0, "700\n" * 5 + "old\nmore\n" * 2 + "a\nb\n"), f"the later job gave {ended} and {printed!r}")
