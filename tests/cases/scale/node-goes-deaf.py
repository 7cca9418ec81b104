#!/usr/bin/env python3
# Needs root.
"""Two idle nodes can start no kernel thread for four seconds, as when their machines run out of process ids, and checkpoints reach one of them meanwhile.
They neither panic nor exit, and afterwards they run a job. It needs root, since `RLIMIT_NPROC` does not bind root.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

if os.getuid() != 0:
    cannot_tell("this needs root")
program = build(Path(__file__).with_name("ring.c"))
SCRATCH.chmod(0o755)
cluster = Cluster(nodes=3)
for user, name in enumerate(cluster.nodes, 40000 + cluster.port):
    command, home = cluster.commands[name], cluster.folder / name
    shutil.copytree(cluster.keys / name, home / "keys")
    subprocess.run(["chown", "-R", str(user), home], check=True)
    command[command.index("--credentials") + 1] = home / "keys"
    cluster.wrappers[name] = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]


def allow_tasks(names, most):
    for name in names:
        subprocess.run([*cluster.wrappers[name], "prlimit", f"--pid={cluster.running[name].pid}", f"--nproc={most}:"])


with cluster:
    first = cluster.detach(program, "--", 1000, 2000)
    if not until(lambda: "token" in cluster.call("logs", first)[1], 20):
        cannot_tell("the first job did not start")
    owner = cluster.listing("threads", first)[0]["node"]
    idle = [name for name in cluster.nodes if name != owner]
    time.sleep(1)
    allow_tasks(idle, 1)
    time.sleep(4)
    allow_tasks(idle, 1000)
    cluster.call("cancel", first)
    time.sleep(3)
    exited = [name for name in idle if cluster.running[name].poll() is not None]

    status, out, _ = cluster.call("run", "-n", 6, "--recovery", "thread", program, "--", 3, 10, limit=60)
    states = [node["state"] for node in cluster.listing("nodes")]
    panics = [name for name in cluster.nodes if "panicked" in cluster.log(name)]
    verdict(status == 0 and out.endswith("token 18\n") and not panics and not exited,
            f"a job begun after the shortage has status {status} and printed {out!r}; the nodes are {states}; {panics} panicked and {exited} exited")
