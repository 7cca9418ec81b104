#!/usr/bin/env python3
"""Another writer takes a name in S3 just before an upload completes. Where the store has conditional writes, its object must be kept.

A store that rejects every condition must still get the job's files."""
import re

from stores_rig import Cluster, Proxy, S3Server, allowing, demand, error_reply, verdict

server = S3Server()
proxy, raced = Proxy(server), set()


def condition_of(head: str) -> re.Match | None:
    return re.search(r"(?im)^if-(none-)?match:", head) if head.startswith("POST") else None


def race(head: str) -> bytes | None:
    """The server itself ignores conditions."""
    name = re.match(r"POST /bucket/out/(\w+)\?uploadId", head)
    if not name or name[1] in raced:
        return None
    raced.add(name[1])
    server.put(f"out/{name[1]}", b"the rival's")
    return error_reply(412, "PreconditionFailed") if condition_of(head) else None


def publish(text: str) -> dict[str, list[str]]:
    status, _, err = cluster.call("run", "--output=s3://bucket/out/", "bash", "--", "-c", f"printf {text} > new; printf {text} > old", limit=120)
    demand(status == 0, f"run gave {status}: {err}")
    return {name: [it.read_text() for it in [server.bucket / "out" / name, *server.bucket.glob(f"out/.tidewater-{name}.*")]] for name in ("new", "old")}


server.put("out/old", b"earlier")
with allowing(Cluster(), proxy.endpoint) as cluster:
    proxy.on_request = race
    found = publish("first")
    demand(all(it[0] == "first" and "the rival's" in it for it in found.values()), f"the bucket has {found}")
    proxy.on_request = lambda head: error_reply(501, "NotImplemented") if condition_of(head) else None
    found = publish("second")
verdict(all(it[0] == "second" and "first" in it for it in found.values()), f"without conditions, the bucket has {found}")
