#!/usr/bin/env python3
"""A tenant within its quota submits up to 2,000 jobs of one sleeping thread, more than the two nodes have room for. Those must wait, and cost nobody else anything:
the leader plans for under half of its time, no node loses its lease, and another tenant's running job goes on.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import http.client, ssl, tomllib

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


program = build(HERE / "ordinary.c")
with Cluster(nodes=2, memory="16GiB" if "--roomy" in sys.argv else "1GiB") as cluster:
    busy, other = tenant(cluster, "busy", "--max-threads", 2000, "--max-memory", "32GiB"), tenant(cluster, "other")
    bystander = cluster.detach("-n", 2, program, "--", *["sleep", 1, "checkpoint", "say", "tick"] * 300, config=other)
    digest = next(it.name for it in (cluster.folder / "head0" / "blobs").iterdir() if len(it.name) == 64 and it.read_bytes() == program.read_bytes())
    api = http.client.HTTPSConnection("127.0.0.1", cluster.port + 1, context=ssl._create_unverified_context(), timeout=60)

    def ask(config, method, path, body=None):
        headers = {"Authorization": "Bearer " + tomllib.loads(config.read_text())["token"], "Content-Type": "application/json"}
        api.request(method, path, body and json.dumps(body), headers)
        return json.loads(api.getresponse().read())

    cluster.call("run", program, config=busy)
    deadline, submitted = time.time() + 50, 0
    while submitted < 2000 and time.time() < deadline:
        ask(busy, "POST", "/v1/jobs", {"key": f"job{submitted}", "name": "ordinary", "program": digest, "ranks": 1, "args": ["rest"]})
        submitted += 1
        if submitted == 250:
            # The nodes must have said that they are full, or they are given the rest as well.
            time.sleep(6)

    ticks = lambda: cluster.call("logs", bystander)[1].count("tick")
    planning_s = lambda: ask(cluster.config, "GET", "/v1/cluster")["effort"]["planning_s"]
    began, ticks_before, planning_before = time.time(), ticks(), planning_s()
    time.sleep(20)
    made, part = ticks() - ticks_before, (planning_s() - planning_before) / (time.time() - began)
    lapses = cluster.log("head0").count("is down")
    verdict(lapses == 0 and made >= 10 and part < 0.5,
            f"with {submitted} jobs the leader plans {part:.0%} of the time, {lapses} leases have lapsed, "
            f"and the other tenant's job made {made} of 40 ticks in 20 s")
