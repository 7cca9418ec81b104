#!/usr/bin/env python3
"""The user has one file under two names. A job writes it through one, and must read that through the other. An append arrives once."""
import os

from change_rig import WORK, texts, write
from rig import Cluster, verdict

write({"a": "old\n", "c": "log\n"})
os.link(WORK / "c", WORK / "d")
os.link(WORK / "a", WORK / "b")
with Cluster(nodes=2, cpus=1) as cluster:
    script = "[ a -ef b ]; stat -c %h b; echo new > a; cat b; echo more >> c; cat d"
    status, out, err = cluster.call("run", "bash", "--", "-ec", script, cwd=WORK)
is_native = out == "2\nnew\nlog\nmore\n" and texts() == {"a": "new\n", "b": "new\n", "c": "log\nmore\n", "d": "log\nmore\n"}
verdict(status == 0 and is_native, f"run gave {status}, {out!r} and {err!r}, and left {texts()}")
