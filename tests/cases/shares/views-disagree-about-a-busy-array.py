#!/usr/bin/env python3
"""An array keeps a cluster busy, and a drain moves its tasks. `decisions` must name them as `jobs` does, also once they have ended.
Another tenant must see that the CPUs are in use, and the metrics and the array must show the tasks' time."""
import re
import ssl
import urllib.request

from rig import *


def get(path, token):
    trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=cluster.keys / "authority/ca.pem"))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), trust)
    opener.addheaders = [("Authorization", "Bearer " + token.strip())]
    return opener.open(cluster.urls[0] + path).read().decode()


def named():
    return set(re.findall(r"\b[0-9a-f]{12}(?:_\d+)?", cluster.call("decisions")[1]))


misses = []
with Cluster(nodes=2, cpus=0.25) as cluster:
    cluster.call("tenant", "add", "idle")
    token = cluster.call("tenant", "token", "idle")[1]
    array = cluster.detach("--array", "0-1", build(Path(__file__).with_name("planted_waits.c")), "--", "spin")
    if not until(lambda: [it["state"] for it in cluster.listing("threads", array)] == ["running"] * 2, 60):
        cannot_tell("the tasks did not start")
    if not until(lambda: json.loads(get("/v1/overview", token)).get("used_cpus", 0) > 0.02, 15):
        misses.append("a tenant sees no CPU in use")
    if 'tidewater_thread_seconds_total{tenant="default",state="running"}' not in get("/metrics", (cluster.keys / "admin.token").read_text()):
        misses.append("the metrics lack the threads' time")
    cluster.call("drain", cluster.listing("threads", array)[0]["node"])
    tasks = named() or cannot_tell("no task was moved")
    cluster.call("cancel", array)
    if named() != tasks or not tasks <= {f"{array}_0", f"{array}_1"} or cluster.call("jobs", *tasks)[0] != 0:
        misses.append(f"`decisions` named {tasks} for tasks of {array}, and {named()} after its end")
    whole = cluster.listing("jobs")[0]
    running_s = whole.get("thread_time", {}).get("total_s", {}).get("running", 0)
    if abs(running_s - whole["cpu_seconds"]) > 0.1 + 0.1 * whole["cpu_seconds"]:
        misses.append(f"the array used {whole['cpu_seconds']:.2f} s of CPU, and its threads ran for {running_s:.2f} s")
verdict(not misses, "; ".join(misses) or "the views agree")
