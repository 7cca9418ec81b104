#!/usr/bin/env python3
"""A connection stalls as `tenant set`, `revoke`, `remove` or `add` sends its request. Each repeats it on another, and succeeds.

The operator goes on to the next command, which is confirmed. Then the stalled connections recover. What the API confirms is durable,
and any request may be repeated. But the old copies lift a new quota, void a new token, delete a new tenant, and bring
back a removed one. CONTROL=1 loses the stalled bytes instead.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from late_copy import Stall
from rig import SCRATCH, Cluster, verdict


def seen():
    return {it["name"]: it["max_threads"] for it in cluster.listing("tenant", "list")} | {"new token works": cluster.call("jobs", config=token)[0] == 0}


token = SCRATCH / "token.toml"
commands = [["set", "capped", "--max-threads", "unlimited"], ["revoke", "rotated"], ["remove", "renewed"], ["add", "gone"]]
with Cluster() as cluster, ThreadPoolExecutor(4) as pool:
    for name in "capped", "rotated", "renewed":
        cluster.call("tenant", "add", name)
    stalls = [Stall(cluster, nth=2 if words[0] == "remove" else 1) for words in commands]
    list(pool.map(lambda stall, words: stall.succeed("tenant", *words), stalls, commands))
    cluster.call("tenant", "set", "capped", "--max-threads", 2)
    token.write_text(cluster.call("tenant", "token", "rotated", "--config")[1])
    cluster.call("tenant", "add", "renewed", "--max-threads", 7)
    cluster.call("tenant", "remove", "gone")
    before = seen()
    for stall in stalls:
        stall.recover()
    time.sleep(3)
    verdict(seen() == before, f"the quotas were {before} when every command had returned, and are now {seen()}")
