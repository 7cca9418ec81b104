#!/usr/bin/env python3
"""Two nodes with 540 one-thread jobs, which share one input, are drained onto a new node. The drain finishes, and another tenant goes on taking checkpoints.
The moves all wait for the input, and must not take the kernel threads that it needs in order to be written.
Nor do the new node's kernel threads grow with the moves that are open.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

JOBS = 540
# Fewer than the streams that a node takes at once.
MOST_TASKS = 60
program, mesh = build(Path(__file__).with_name("idler.c")), SCRATCH / "mesh.dat"
mesh.write_bytes(os.urandom(1 << 20) * 160)
cluster = Cluster(nodes=3, cpus=0.1, memory="8GiB")
new = cluster.nodes.pop()
start_new = cluster.commands.pop(new)


def threads_on(name):
    return sum(node["threads"] for node in cluster.listing("nodes") if node["name"] == name)


with cluster:
    cluster.call("tenant", "add", "bystander")
    config = SCRATCH / "bystander.toml"
    config.write_text(cluster.call("tenant", "token", "bystander", "--config")[1])
    bystander = cluster.detach(program, "--", "save", config=config)

    def submit(_=None):
        return cluster.detach("--checkpoint-every", "never", "--input", mesh, program)

    submit()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(submit, range(JOBS - 1)))
    if not until(lambda: sum(map(threads_on, cluster.nodes)) == JOBS + 1, 30):
        cannot_tell("the jobs did not start")

    for name in cluster.nodes:
        cluster.call("drain", name, limit=2)
    cluster.commands[new] = start_new
    cluster.start(new)
    counts = []

    def is_drained():
        counts.append(len(os.listdir(f"/proc/{cluster.running[new].pid}/task")))
        return threads_on(new) == JOBS + 1

    drained = until(is_drained, 45)

    before = cluster.call("logs", bystander)[1].count("saved")
    time.sleep(10)
    saves = cluster.call("logs", bystander)[1].count("saved") - before
    verdict(drained and saves > 0 and max(counts) <= MOST_TASKS,
            f"{threads_on(new)} of {JOBS + 1} threads have reached the new node, which had up to {max(counts)} kernel threads; "
            f"the other tenant then took {saves} checkpoints in 10 s")
