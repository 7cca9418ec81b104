#!/usr/bin/env python3
"""One job makes a log and the next appends to it. The user fetches both and removes the log. Fetching again must bring it back.

CONTROL=1 has the second job write the log anew.
"""
import os

from rig import SCRATCH, Cluster, missed, verdict

CONTROL = bool(os.environ.get("CONTROL"))
work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("sh", "--", "-c", "echo a > log", cwd=work)
    second = cluster.detach("--after", first, "sh", "--", "-c", "{ echo a; echo b; } > log" if CONTROL else "echo b >> log", cwd=work)
    cluster.call("wait", second)
    cluster.call("fetch", second, cwd=work)[0] == 0 or missed("the first fetch failed")
    (work / "log").unlink()
    statuses = [cluster.call("fetch", *words, cwd=work)[0] for words in ([first], [second], [second, "--overwrite"])]
found = {it.name: it.read_text() for it in work.iterdir()}
verdict(found.get("log") == "a\nb\n", f"the fetches gave {statuses}, and left {found}")
