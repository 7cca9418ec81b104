#!/usr/bin/env python3
"""A detached job adds to a log and empties its old result, and then needs a file that was not sent. Natively it would have gone on.

So its fetch must leave the user's files as they are, and a second try must give what one native run does."""
from change_rig import HOME, WORK, texts, write
from rig import Cluster, verdict

before = {"log": "old\n", "result": "good\n", "stale": ""}
write(before)
write({"data": "better\n"}, HOME)
SCRIPT = "echo new >> log; rm stale; cat ~/data > result"
with Cluster(nodes=2, cpus=1) as cluster:
    words = ["--input=.", "--with=rm", "--with=cat", "bash", "--", "-ec", SCRIPT]
    job = cluster.detach(*words, cwd=WORK)
    failed, err = cluster.call("wait", job)[0], cluster.call("fetch", job, cwd=WORK)[2]
    kept = {name: text for name, text in texts().items() if job not in name}
    status = cluster.call("run", f"--input={HOME}/data", *words, cwd=WORK)[0]
    after = {name: text for name, text in texts().items() if job not in name}
is_right = failed != 0 and kept == before and (status, after) == (0, {"log": "old\nnew\n", "result": "better\n"})
verdict(is_right, f"the job gave {failed}, and its fetch left {kept} and said {err!r}; the second try gave {status} and left {after}")
