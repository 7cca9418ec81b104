#!/usr/bin/env python3
# Needs root.
"""A node is short of process ids for three seconds, as when another tenant has many jobs there, and a move begins in that time.
The move fails or is tried again, and the thread goes on to its checkpoint. It needs root, to run the nodes as users of their own.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
if os.getuid() != 0:
    cannot_tell("this needs root")
program = build(HERE / "ordinary.c")
SCRATCH.chmod(0o755)
cluster = Cluster(nodes=2)
for user, node in enumerate(cluster.nodes, 30000 + cluster.port):
    data, keys, words = cluster.folder / node, cluster.folder / f"{node}-keys", cluster.commands[node]
    data.mkdir()
    shutil.copytree(cluster.keys / node, keys)
    subprocess.run(["chown", "-R", str(user), data, keys], check=True)
    words[words.index("--credentials") + 1] = keys
    cluster.wrappers[node] = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]


def limit_tasks(node, most):
    subprocess.run([*cluster.wrappers[node], "prlimit", f"--pid={cluster.running[node].pid}", f"--nproc={most}:"], check=True)


with cluster:
    job = cluster.detach(program, "--", "say", "ready", "sleep", 9, "checkpoint", "say", "saved")
    until(lambda: "ready" in cluster.call("logs", job)[1], 20)
    time.sleep(3)
    source = cluster.listing("threads", job)[0]["node"]
    destination = next(node for node in cluster.nodes if node != source)

    # There is room for the errand's kernel thread, and not for the second one that it starts.
    limit_tasks(source, sum(len(os.listdir(f"/proc/{pid}/task")) for pid in cluster.family(source)) + 1)
    cluster.call("move", job, "--to", destination, limit=3)
    limit_tasks(source, 1000)

    status = cluster.call("wait", job, limit=60)[0]
    states = [it["state"] for it in cluster.listing("threads", job)]
    verdict(status == 0 and "panicked" not in cluster.log(source), f"a minute after the shortage the job's status is {status}, its threads are {states}, "
                         f"and the node has panicked {cluster.log(source).count('panicked')} times")
