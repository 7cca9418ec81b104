#!/usr/bin/env python3
# Expected to fail.
"""An idle node can start no kernel thread for a moment, as when its machine runs out of process ids in a storm of moves, and a checkpoint reaches it just then.
It should carry on afterwards, or exit so that it can be restarted. Instead the task that takes all its incoming messages panics, and the process lives on:
it is `up` and is given threads, but never hears another node again, so a later job hangs. It needs root, since `RLIMIT_NPROC` does not bind root.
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
    # The shortage ends as soon as a node has met it. A longer one would also end the process, at lease.rs's `spawn_blocking`.
    end = time.time() + 4
    while time.time() < end and not any("panicked" in cluster.log(name) for name in idle):
        time.sleep(0.002)
    allow_tasks(idle, 1000)
    cluster.call("cancel", first)
    time.sleep(3)
    exited = [name for name in idle if cluster.running[name].poll() is not None]
    cluster.kill(*exited)
    cluster.start(*exited)
    time.sleep(5)

    status, out, _ = cluster.call("run", "-n", 6, "--recovery", "thread", program, "--", 3, 10, limit=60)
    states = [node["state"] for node in cluster.listing("nodes")]
    panics = [name for name in cluster.nodes if "panicked" in cluster.log(name)]
    verdict(status == 0 and out.endswith("token 18\n"),
            f"a job begun after the shortage has status {status} and printed {out!r}; the nodes are {states}; {panics} panicked and {exited} exited")
