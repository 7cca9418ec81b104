#!/usr/bin/env python3
"""A script that cleans up on SIGTERM is cancelled. `fetch` must leave the folder alone and fail, and apply the changes once it is asked to."""
from change_rig import WORK, texts, write
from rig import Cluster, cannot_tell, until, verdict

BEFORE = {"log": "old\n", "stale": ""}
write(BEFORE)
with Cluster(nodes=2, cpus=1) as cluster:
    script = "trap 'rm result; exit 1' TERM; echo new >> log; rm stale; echo half > result; echo ready; sleep 600"
    job = cluster.detach("--input=.", "--with=rm", "--with=sleep", "bash", "--", "-ec", script, cwd=WORK)
    until(lambda: "ready" in cluster.call("logs", job)[1], 60) or cannot_tell(f"the job said {cluster.call('logs', job)}")
    cluster.call("cancel", job)
    cluster.call("wait", job)
    status, _, err = cluster.call("fetch", job, cwd=WORK)
    aside = {f"unfinished.job-{job}/log": "old\nnew\n", f"unfinished.job-{job}/result": "half\n"}
    if (status, texts()) != (125, BEFORE | aside) or "--partial" not in err:
        verdict(False, f"fetch gave {status} and {err!r}, and left {texts()}")
    status, _, err = cluster.call("fetch", job, "--partial", cwd=WORK)
verdict((status, texts()) == (0, aside | {"log": "old\nnew\n", "result": "half\n"}), f"--partial gave {status} and {err!r}, and left {texts()}")
