#!/usr/bin/env python3
"""Every step of a pipeline with two branches appends a line to one log. A fetch of the last must leave each line there once."""
from change_rig import WORK, texts
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    def step(name, *after):
        return cluster.detach(*(f"--after={it}" for it in after), "sh", "--", "-c", f"echo {name} >> log", cwd=WORK)

    last = step("d", step("a"), step("c", step("b")))
    cluster.call("wait", last)
    status, _, err = cluster.call("fetch", last, cwd=WORK)
verdict(status == 0 and list(texts()) == ["log"] and sorted(texts()["log"].split()) == list("abcd"), f"fetch gave {status}, left {texts()} and said {err!r}")
