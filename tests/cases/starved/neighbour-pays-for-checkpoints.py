#!/usr/bin/env python3
# Runs alone.
"""On paced nodes that offer all their cores, the nodes' work on one tenant's checkpoints must come out of that tenant's share, and not its neighbour's.
The first keeps rewriting its memory, and is checkpointed often. It needs four idle cores."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from host_steal import Steal
from kernel_shares import *

SECONDS = 12
program = build(Path(__file__).with_name("loads.c"))
cluster = Cluster(nodes=2, cpus=1)
for node, core in zip(cluster.nodes, sorted(os.sched_getaffinity(0))):
    cluster.wrappers[node] = ["taskset", "-c", core]
    cluster.commands[node] += ["--no-arbiter"]
with cluster:
    jobs = rewriter_and_spinner(cluster, program)
    time.sleep(6)
    nodes_s = lambda: sum(cpu_s(cluster.family(node)[0]) for node in cluster.nodes)
    before_s, steal = nodes_s(), Steal()
    got, left = mean_cpus(cluster, jobs, SECONDS), 1 - steal.part()
    own = (nodes_s() - before_s) / SECONDS
    # The kernel's own threads take a little of what the host left of the two cores, but shares must not be kept by leaving them idle.
    due = max(own + sum(got.values()), 1.7 * left) / 2
    verdict(abs(got["spinner"] / due - 1) <= 0.1,
            f"spinner got {got['spinner']:.2f} of {due:.2f} CPUs; rewriter got {got['rewriter']:.2f}, and the nodes used {own:.2f}")
