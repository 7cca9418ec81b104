#!/usr/bin/env python3
"""The first job of a chain is removed before it was fetched. A job that then joins the chain must see its file, or fail and say why.
Removing one that was fetched, or that had no files, hinders nothing."""
from change_rig import WORK
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    for way, script, due in ("unfetched", "echo 1 > a", "a b\n"), ("copied", "echo 1 > a", "a b\n"), ("fetched", "echo 1 > a", "a b\n"), ("empty", ":", "b\n"):
        (folder := WORK / way).mkdir()
        first = cluster.detach("sh", "--", "-c", script, cwd=folder)
        second = cluster.detach("--after", first, "sh", "--", "-c", "[ ! -e a ] || read n < a; echo $n > b", cwd=folder)
        cluster.call("wait", second)
        if way in ("copied", "fetched"):
            cluster.call("fetch", first, *["--output-dir=../elsewhere"] * (way == "copied"), cwd=folder)
        removed = cluster.call("rm", first)[0]
        status, out, err = cluster.call("run", "--after", second, "sh", "--", "-c", "echo *", cwd=folder)
        if removed != 0 or not ((status, out) == (0, due) or (way in ("unfetched", "copied") and status == 125 and first in err)):
            verdict(False, f"{way}: rm gave {removed}, and the later job gave {status}, {out!r} and {err!r}")
verdict(True, "no later job ran without a file")
