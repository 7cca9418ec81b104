# Needs root.
"""A node in a cell loses its link to the leader alone. Its steward keeps it up, so it keeps its threads and is given new ones,
but it can fetch no program and deliver no large output. Jobs must go on elsewhere, as they do without cells, or at least say why they wait.

CONTROL=1 leaves out the cut. CONTROL=cells keeps the cut, and leaves out the cells."""
import os
import time

from cut_links import cut, leader, mark_members
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

control = os.environ.get("CONTROL")
(SCRATCH / "writer.c").write_text("""#include <stdio.h>
#include <unistd.h>
int main(void) { puts("up"), fflush(stdout), sleep(8); FILE *f = fopen("result", "w"); for (int i = 0; i < 100000; i++) fprintf(f, "%d\\n", i); }""")
(SCRATCH / "hello.c").write_text('#include <stdio.h>\nint main(void) { puts("hello"); }')
writer, hello = build(SCRATCH / "writer.c"), build(SCRATCH / "hello.c")
cluster = Cluster(nodes=4, heads=3, cpus=1)
mark_members(cluster)
for i in range(3):
    cluster.commands[f"head{i}"] += ["--cell-nodes", 2] * (control != "cells")
with cluster:
    def in_a_cell(node):
        return "the leader" not in ["the leader", *cluster.log(node).split("now served by ")[1:]][-1][:10]
    node = "node3" if control == "cells" else until(lambda: next(filter(in_a_cell, cluster.nodes), None), 30) or cannot_tell("there is no cell")
    head = until(lambda: leader(cluster), 30)
    jobs = {"running": cluster.detach(writer)}
    until(lambda: cluster.call("logs", jobs["running"])[1], 30)
    cluster.call("move", jobs["running"], "--to", node)
    if control != "1":
        cut(cluster, (node, head), (head, node))
    time.sleep(15)
    jobs["new"] = cluster.detach("-n", 8, hello)
    unfinished = lambda: [it for it in cluster.listing("jobs") if it["exit_status"] is None]
    until(lambda: not unfinished(), 100)
    if leader(cluster) != head:
        cannot_tell("the leader has changed")
    for words in ["jobs"], ["nodes"], *(["threads", it] for it in jobs.values()), ["health"]:
        print(*cluster.call(*words)[:2])
    stuck = {name: it["waiting"] for name, job in jobs.items() for it in unfinished() if it["id"] == job}
    verdict(not stuck, f"115 s after {node} lost its link to {head}, these jobs stand still, with these reasons: {stuck}" if stuck else "both jobs ended")
