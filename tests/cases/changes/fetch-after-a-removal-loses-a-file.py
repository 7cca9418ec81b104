#!/usr/bin/env python3
"""One job copies a file, and the next removes the original. If the first is removed unfetched, fetching the second or a third must not leave neither file.
If it was fetched first, or only printed, the second is applied as usual."""
from change_rig import WORK, texts, write
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    kept = (125, {"data": "precious\n"})
    for way, script, due in [("unfetched", "cp data backup", kept), ("third", "cp data backup", kept),
                             ("fetched", "cp data backup", (0, {"backup": "precious\n"})), ("empty", ":", (0, {}))]:
        (folder := WORK / way).mkdir()
        write({"data": "precious\n"}, folder)
        first = cluster.detach("--with=cp", "--input=data", "sh", "--", "-c", script, cwd=folder)
        last = cluster.detach("--with=rm", "--after", first, "sh", "--", "-c", "rm data", cwd=folder)
        if way == "third":
            last = cluster.detach("--after", last, "sh", "--", "-c", ":", cwd=folder)
        cluster.call("wait", last)
        if way == "fetched":
            cluster.call("fetch", first, cwd=folder)
        removed = cluster.call("rm", first)[0]
        status, _, err = cluster.call("fetch", last, cwd=folder)
        if removed != 0 or (status, texts(folder)) != due or ("was removed" in err) != (due == kept):
            verdict(False, f"{way}: rm gave {removed}, fetch gave {status} and {err!r}, and left {texts(folder)}")
verdict(True, "a later job removed nothing without the earlier one's files")
