#!/usr/bin/env python3
# Expected to fail.
"""Each node may have 200 processes and threads, as `TasksMax` or `ulimit -u` would have it, and a tenant within its quota starts 60 small jobs.
Jobs for which a node has no process ids should wait or be refused. Instead each takes nine, another tenant's next worker cannot start,
and its job fails at once with the advice that its program writes over memory. It needs root, to run the nodes as users of their own.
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
    small, other = tenant(cluster, "small", "--max-threads", 60, "--max-memory", "32MiB"), tenant(cluster, "other")
    if cluster.call("run", program, config=other)[0] != 0:
        cannot_tell("the other tenant's job fails even alone")
    for _ in range(60):
        cluster.call("run", "--detach", program, "--", "rest", config=small)
    time.sleep(3)
    for _ in range(4):
        cluster.call("run", "--detach", program, "--", "rest", config=other)
    time.sleep(5)
    # Running, waiting and a refusal are all sensible.
    reasons = [it["reason"] for it in cluster.listing("jobs") if it["tenant"] == "other" and it["state"] == "failed"]
    verdict(not reasons, f"{len(reasons)} of the other tenant's 4 jobs failed" + "".join(f": {it}" for it in reasons[:1]))
