#!/usr/bin/env python3
"""`fetch` of a running job must fail, so that no script goes on without its results. Once the job is cancelled, its changes so far are applied."""
from change_rig import WORK, texts, write
from rig import Cluster, cannot_tell, until, verdict

write({"log": "old\n", "stale": ""})
with Cluster(nodes=2, cpus=1) as cluster:
    script = "echo new >> log; rm stale; echo part > result; echo ready; sleep 600"
    job = cluster.detach("--input=.", "--with=rm", "--with=sleep", "bash", "--", "-ec", script, cwd=WORK)
    until(lambda: "ready" in cluster.call("logs", job)[1], 60) or cannot_tell(f"the job said {cluster.call('logs', job)}")
    early, _, err = cluster.call("fetch", job, cwd=WORK)
    cluster.call("cancel", job)
    late = cluster.call("fetch", job, cwd=WORK)[0]
is_right = (early, late, texts()) == (125, 0, {"log": "old\nnew\n", "result": "part\n"})
verdict(is_right and "has not ended" in err, f"fetch gave {early} and {err!r}, and after a cancel {late}, and left {texts()}")
