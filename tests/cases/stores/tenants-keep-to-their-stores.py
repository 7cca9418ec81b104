#!/usr/bin/env python3
"""A tenant reaches only the stores that it was allowed, and only as itself. Its credentials reach no worker, log or listing."""
import os
from pathlib import Path

from stores_rig import SCRATCH, SHARED, Cluster, Proxy, S3Server, demand, until, verdict

server = S3Server()
proxy, cluster, config = Proxy(server), Cluster(), SCRATCH / "lab.toml"
server.put("data", b"in S3")
(SHARED / "lab").mkdir()
(SHARED / "lab/data").write_text("shared")
(SHARED / "data").write_text("another tenant's")
(SHARED / "lab/up").symlink_to("..")


def cat(url: str, status: int, words: str) -> None:
    got = cluster.call("run", "--input", url, "cat", "--", "data", config=config)
    demand(got[0] == status and words in got[2 if status else 1], f"{url} gave {got}, and not {status} with {words!r}")


def memory_of(pid: int) -> bytes:
    writable = [line.split()[0].split("-") for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if "[heap]" in line or "[stack]" in line]
    with open(f"/proc/{pid}/mem", "rb") as memory:
        return b"".join(os.pread(memory.fileno(), int(end, 16) - int(start, 16), int(start, 16)) for start, end in writable)


# The nodes have working credentials in their own environment.
with cluster:
    cluster.call("tenant", "add", "lab")
    config.write_text(cluster.call("tenant", "token", "lab", "--config")[1])
    lab = (SHARED / "lab").as_uri()
    for url in "s3://bucket/data", f"{lab}/data":
        cat(url, 125, "may not use")
        demand(cluster.call("run", "--input", url, "true")[0] == 125, "the default tenant may use a store")
    demand(not proxy.requests, "a store that is not allowed was asked")

    cluster.call("tenant", "set", "lab", "--stores", f"{proxy.endpoint},{lab}")
    cat("s3://bucket/data", 0, "in S3")
    cat(f"{lab}/data", 0, "shared")
    cat(f"{SHARED.as_uri()}/data", 125, "may not use")
    cat(f"{lab}/../data", 125, "`..`")
    cat(f"{lab}/up/data", 125, "leads out of")

    job = cluster.detach("--input=s3://bucket/data", "--with=cat", "--with=sleep", "bash", "--", "-c", "cat data; set; sleep 60", config=config)
    until(lambda: "PATH" in cluster.call("logs", job)[1], 30)
    workers = b"".join(memory_of(pid) for node in cluster.nodes for pid in cluster.family(node)[1:]).decode("latin-1")
    demand("sleep 60" in workers, "the worker's memory was not read")
    shown = [cluster.call(*words)[1] for words in (["jobs", "--json"], ["logs", job], ["tenant", "list", "--json"])]
    for text in [workers, *shown, *map(cluster.log, cluster.running)]:
        demand(server.secret not in text and server.key_id not in text, f"credentials are in {text[:80]!r}")

    os.environ["AWS_SECRET_ACCESS_KEY"] = "wrong"
    cat("s3://bucket/data", 125, "AWS_ variables")
    del os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
    cat("s3://bucket/data", 125, "AWS_ variables")
    demand("authorization" not in proxy.requests[-1].lower(), "a node used its own credentials")
    server.use(server.endpoint)
    cat("s3://bucket/data", 125, "may not use")
    cluster.call("tenant", "set", "lab", "--stores", "none")
    cat(f"{lab}/data", 125, "may not use")
verdict(True, "the tenant was kept to its stores, and its credentials to the nodes")
