#!/usr/bin/env python3
# Needs root.
"""Each node may have 200 processes and threads, as `TasksMax` or `ulimit -u` would have it, and a tenant within its quota starts 60 small jobs.
Another tenant's jobs, for whose workers no process ids are left, wait and say why, and finish once there are some. It needs root, to run the nodes as users of their own.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


if os.getuid() != 0:
    cannot_tell("this needs root")
program = build(HERE / "ordinary.c")
SCRATCH.chmod(0o755)
cluster = Cluster(nodes=2, cpus=8, memory="4GiB")
for user, node in enumerate(cluster.nodes, 30000 + cluster.port):
    data, keys, words = cluster.folder / node, cluster.folder / f"{node}-keys", cluster.commands[node]
    data.mkdir()
    shutil.copytree(cluster.keys / node, keys)
    subprocess.run(["chown", "-R", str(user), data, keys], check=True)
    words[words.index("--credentials") + 1] = keys
    cluster.wrappers[node] = ["prlimit", "--nproc=200", "setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
with cluster:
    small, other = tenant(cluster, "small", "--max-threads", 60, "--max-memory", "1GiB"), tenant(cluster, "other")
    if cluster.call("run", program, config=other)[0] != 0:
        cannot_tell("the other tenant's job fails even alone")
    for _ in range(60):
        cluster.call("run", "--detach", program, "--", "rest", config=small)
    time.sleep(3)
    jobs = [cluster.detach(program, "--", "sleep", 1, config=other) for _ in range(4)]
    theirs = lambda: [it for it in cluster.listing("jobs") if it["id"] in jobs]
    told = until(lambda: any("cannot start a worker" in (it["waiting"] or "") for it in theirs()), 60)
    time.sleep(5)
    for it in cluster.listing("jobs"):
        if it["tenant"] == "small":
            cluster.call("cancel", it["id"])
    until(lambda: all(it["ended_at"] for it in theirs()), 90)
    ends = [(it["state"], it["reason"]) for it in theirs()]
    verdict(told and [state for state, _ in ends] == ["succeeded"] * 4, f"the other tenant was {'' if told else 'not '}told why it waited, and its jobs are {ends}")
