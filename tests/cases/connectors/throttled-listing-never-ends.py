#!/usr/bin/env python3
"""A job whose store throttles waits for as long as that takes, and then goes on (STORES.md).

A store lets a client make two requests in a row, and answers the next with 503 `SlowDown`, as a gateway with a small burst does. A dependent
job's input folder has 2,100 objects, which is three pages. The job never starts, though the store answers two requests of every three.
CONTROL=1 has 1,900 objects, which is two pages.

Cause: `S3Object::list` in crates/objects/src/s3/mod.rs asked for all pages in one attempt, and kept neither the pages nor the token when
one was refused. Each repeat began at the first page."""
from itertools import count

from listings import job_row
from rig import Cluster, missed, until, verdict
from s3 import Proxy, S3Server, error_reply
from store_cases import CONTROL, about, allowing

OBJECTS, ENOUGH = 1900 if CONTROL else 2100, 8
server = S3Server()
(server.bucket / "in").mkdir()
for nth in range(OBJECTS):
    (server.bucket / f"in/{nth}").write_text("x")
server.refresh()
proxy, turns = Proxy(server), count(2)
proxy.on_request = lambda _: error_reply(503, "SlowDown") if next(turns) % 3 == 2 else None
with allowing(Cluster(nodes=2), proxy.endpoint) as cluster:
    first = cluster.detach("bash", "--", "-c", ":")
    job = cluster.detach("--after", first, "--input=s3://bucket/in/", "bash", "--", "-c", "set in/*; echo $#")
    starts = lambda: sum("list-type" in head and "continuation-token" not in head for head in proxy.requests)
    until(lambda: about(cluster, job).get("ended_at") or starts() > ENOUGH, 120) or missed(f"the listing began {starts()} times")
    found, out = job_row(cluster, job), cluster.call("logs", job)[1]
verdict(out == f"{OBJECTS}\n", f"the listing began {starts()} times, the job printed {out!r}, and it says: {found['reason'] or found['waiting']}")
