#!/usr/bin/env python3
"""Under 0.3.0 one task of an array has published `r`, the second is half-way, and the third has not begun. After the upgrade each keeps its name."""
import rig
from operator_rig import stop, wait_until_up
from rig import Cluster, cannot_tell, skip, until, verdict
from s3 import Proxy, S3Server, error_reply
from upgrade.past_releases import Release

new, old = rig.BIN, Release("16955706")
rig.BIN = old.binary if old.prepare() else skip(old.no_history)
server = S3Server()
proxy = Proxy(server)
proxy.on_request = lambda head: error_reply(503, "SlowDown") if head.startswith("PUT /bucket/out/r.task-") else None
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--stores", proxy.endpoint)
    script = "i=$TIDEWATER_INDEX; ((i < 2)) || sleep 8; for name in a$i r z$i; do echo $i > $name; done"
    job = cluster.detach("--array=0-2%1", "--output=s3://bucket/out/", "--with=sleep", "bash", "--", "-c", script)
    if not until(lambda: (server.bucket / "out/z1").exists() and (server.bucket / "out/r").exists(), 60):
        cannot_tell("the tasks did not begin to publish")
    stop(cluster, *cluster.nodes, "head0")
    rig.BIN = new
    for words in cluster.commands.values():
        words[0] = new
    proxy.behave()
    cluster.start(*cluster.commands)
    wait_until_up(cluster, *cluster.nodes)
    status, _, err = cluster.call("wait", job, limit=120)
found = {it.name: it.read_text().strip() for it in (server.bucket / "out").iterdir()}
wanted = {"r": "0", "r.task-1": "1", "r.task-2": "2"} | {f"{letter}{it}": str(it) for letter in "az" for it in range(3)}
verdict((status, found) == (0, wanted), f"the array gave {status} and {err!r}, and the bucket has {found}")
