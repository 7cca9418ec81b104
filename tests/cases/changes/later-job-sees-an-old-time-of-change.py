#!/usr/bin/env python3
"""One job takes a backup, the next renames an old file over another, and a third takes an incremental backup. That must have the file.
A file of the user's has its own time of change too."""
import os

from change_rig import WORK, write
from rig import Cluster, verdict

write({"data/kept": "old\n", "data/draft": "new\n", "data/private": "text\n"})
TAR = "tar -g snapshot -cvf backup.tar data"
with Cluster(nodes=2, cpus=1) as cluster:
    after = []
    for script in f"sleep 2; {TAR}; sleep 2", "mv data/draft data/kept; chmod 600 data/private", TAR:
        job = cluster.detach("--input=.", *(f"--with={it}" for it in ("tar", "mv", "chmod", "sleep")), *after, "sh", "--", "-ec", script, cwd=WORK)
        after = ["--after", job]
    status, saved = cluster.call("wait", job)[0], cluster.call("logs", job)[1].split()
    os.utime(WORK / "data/kept", (1000, 1000))
    told, due = cluster.call("run", "stat", "--", "-c", "%Z", "data/kept", cwd=WORK)[1], (WORK / "data/kept").stat().st_ctime_ns // 10**9
is_right = (status, saved, told) == (0, ["data/", "data/kept", "data/private"], f"{due}\n")
verdict(is_right, f"the last job gave {status}, and saved {saved}; a time of change of {due} was shown as {told!r}")
