#!/usr/bin/env python3
"""A job has `--after` and an input in S3, which is down when the job starts. The job must wait (D7), and a thread that waits for an
input can still be moved and checkpointed (D8). So `move`, `drain` and `suspend` should return at once, as they do without `--after`.
Instead all three hang for as long as the tenant's store is down (M2, M3, M8)."""
# Expected to fail.
import os
import time

from rig import Cluster, cannot_tell, until, verdict
from s3 import Proxy, S3Server, error_reply

server = S3Server()
server.stop()
(server.bucket / "in").write_text("a line\n")
server.start()
proxy = Proxy(server)
with Cluster(nodes=3, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--stores", proxy.endpoint)
    first = cluster.detach("sleep", "--", 4)
    job = cluster.detach(*([] if os.environ.get("CONTROL") else ["--after", first]), "--input", "s3://bucket/in",
                         "--with", "sleep", "--with", "cat", "bash", "--", "-c", "sleep 2; cat in")
    proxy.on_request = lambda _: error_reply(503, "SlowDown")
    if not until(lambda: "store" in (cluster.listing("jobs", job)[0]["waiting"] or ""), 30):
        cannot_tell("the job did not wait for its store")
    time.sleep(1)
    hung = []
    for node in [it["node"] for it in cluster.listing("threads", job) if it["node"]]:
        for words in ["drain", node], ["move", job, "--to", next(it for it in cluster.nodes if it != node)]:
            hung += words[:1] * (cluster.call(*words, limit=25)[0] is None)
    hung += ["suspend"] * (cluster.call("suspend", job, limit=25)[0] is None)
    proxy.behave()
    cluster.call("resume", job)
    status, out = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
verdict(not hung and (status, out) == (0, "a line\n"), f"these did not return in 25 s: {hung}. Once the store was back the job ended with {status}")
