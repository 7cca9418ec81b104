#!/usr/bin/env python3
# Runs alone.
# Needs root.
"""Tenants must get their shares on nodes that offer all their cores, where the nodes' own work takes from the workers.
One tenant here keeps rewriting its memory, and is checkpointed often. The nodes' work on that counts as its service, as far as the kernel saw them run.
The other's workers must have its whole share.
A miss is steady, so a part of a minute shows it. It needs four idle cores."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from host_steal import Steal, is_fair
from kernel_shares import *

SECONDS = 15
program = build(Path(__file__).with_name("loads.c"))
cluster = Cluster(nodes=2, cpus=1)
for node, core in zip(cluster.nodes, sorted(os.sched_getaffinity(0))):
    cluster.wrappers[node] = ["taskset", "-c", core]
    cluster.commands[node] += ["--no-arbiter"] if "paced" in sys.argv else []
with cluster:
    jobs = rewriter_and_spinner(cluster, program)
    time.sleep(4)
    charged_s = lambda: {it: sum(node.get("charged_s", {}).get(it, 0) for node in cluster.listing("nodes")) for it in jobs}
    nodes_s = lambda: sum(cpu_s(cluster.family(node)[0]) for node in cluster.nodes)
    before_s, charged_before_s = nodes_s(), charged_s()
    steal = Steal()
    got, stolen = mean_cpus(cluster, jobs, SECONDS), steal.part()
    charged = {it: (total_s - charged_before_s[it]) / SECONDS for it, total_s in charged_s().items()}
    own = (nodes_s() - before_s) / SECONDS
    verdict(sum(charged.values()) <= 1.05 * own and is_fair(got["spinner"], 1, stolen) and all(is_fair(got[it] + charged[it], 1, stolen) for it in jobs),
            "; ".join(f"{it} got {got[it]:.2f} + {charged[it]:.2f} of 1 CPU" for it in jobs) + f"; the nodes used {own:.2f}")
