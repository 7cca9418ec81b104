#!/usr/bin/env python3
"""A read that fails is not a copy that is corrupt, so errors that pass must not cost the last sound copy.

Trigger: one holder of a suspended job cannot read its copy for a while, and its repair begins. The other holder's disk is lost before
that ends, and the errors pass. With ROT=1 no disk is lost, but the other copy has a rotten page that nobody has noticed.

With CONTROL=1 no read fails."""
import os
import subprocess
from pathlib import Path

import rig
from rig import SCRATCH, Cluster, build, missed, until, verdict

CONTROL, ROT = os.environ.get("CONTROL"), os.environ.get("ROT")
(SCRATCH / "counts.c").write_text(r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int *heap;
int main(void) {
    heap = malloc(24 << 20);
    for (int i = 0; i < 6 << 20; i++) heap[i] = rand();
    strcpy((char *)(heap + (5 << 20)), "a late page");
    for (int i = 0;; i++) printf("%d\n", i), fflush(stdout), usleep(100000);
}""")
shim, flag = SCRATCH / "failing-reads.so", SCRATCH / "fails"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(rig.__file__).parent / "state/failing-reads.c", "-o", shim], check=True)
cluster = Cluster(nodes=2)
cluster.env["node1"] = {"LD_PRELOAD": str(shim), "FAILING_READS": str(flag)}
for node in cluster.nodes:
    cluster.commands[node] += ["--link", "100Mbit"]


def lines():
    return len(cluster.call("logs", job)[1].split())


with cluster:
    job = cluster.detach(build(SCRATCH / "counts.c"))
    until(lines, 60) or missed("the job did not start")
    cluster.call("suspend", job, limit=120)[0] == 0 or missed("the job was not suspended")
    before = lines()
    if not CONTROL:
        flag.write_text("one page")
        until(lambda: "a checkpoint on this disk" in cluster.log("node1"), 120) or missed("the copy was not read")
    if ROT:
        with open(cluster.folder / "node0/chains/heap", "r+b") as heap:
            heap.seek(heap.read().rindex(b"a late page"))
            heap.write(b"rot")
        until(lambda: "is corrupt" in cluster.log("node0"), 120) or missed("the rot was not noticed")
    else:
        CONTROL or until((SCRATCH / "fails.written").exists, 120) or missed("no repair began")
        cluster.kill("node0")
        cluster.wipe("node0")
        cluster.start("node0")
    flag.unlink(missing_ok=True)
    cluster.call("resume", job)
    until(lambda: lines() > before + 5 or cluster.listing("jobs")[0]["ended_at"], 60)
    verdict(lines() > before + 5, f"once the errors had passed, the job was {cluster.listing('jobs')[0]['state']}: {cluster.call('wait', job, limit=2)[2].strip()}")
