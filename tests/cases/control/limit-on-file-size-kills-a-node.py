#!/usr/bin/env python3
"""Nodes have a `ulimit -f` of 32 MiB, which a job's checkpoint would pass. They must live, as on full disks, say why the job waits, and run the next."""
from rig import SCRATCH, Cluster, build, until, verdict

(SCRATCH / "grow.c").write_text("""
#include "tidewater.h"
#include <string.h>
char bytes[60 << 20];
int main(void) { return memset(bytes, 1, sizeof bytes), tw_checkpoint(), 0; }""")
program, cluster = build(SCRATCH / "grow.c"), Cluster(nodes=2, cpus=1)
cluster.wrappers = {node: ["env", "--default-signal=XFSZ", "prlimit", f"--fsize={32 << 20}"] for node in cluster.nodes}


def dead() -> dict[str, int]:
    return {node: status for node in cluster.nodes if (status := cluster.running[node].poll()) is not None}


with cluster:
    job = cluster.detach(program)
    is_told = until(lambda: dead() or "room on their disks" in str(cluster.listing("jobs")), 120)
    if dead() or not is_told:
        verdict(False, f"the dead nodes are {dead()}, and the jobs {cluster.listing('jobs')}")
    cluster.call("cancel", "--force", job)
    found = cluster.call("run", "echo", "--", 1)
    verdict(found[:2] == (0, "1\n") and not dead(), f"the next job gave {found}, and the dead nodes are {dead()}")
