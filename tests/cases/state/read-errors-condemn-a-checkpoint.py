#!/usr/bin/env python3
"""A read that fails is not a copy that is corrupt. Both disks fail to read a suspended job's checkpoint for a while, and the job
must then go on. And a copy with a sector that stays bad must be written afresh, so that it serves once the other is gone."""
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, build, missed, until, verdict

(SCRATCH / "counts.c").write_text("""#include <stdio.h>
#include <unistd.h>
int main(void) { for (int i = 0;; i++) printf("%d\\n", i), fflush(stdout), usleep(100000); }""")
program, shim = build(SCRATCH / "counts.c"), SCRATCH / "failing-reads.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("failing-reads.c"), "-o", shim], check=True)
cluster = Cluster(nodes=2)
flags = {node: SCRATCH / f"{node}-fails" for node in cluster.nodes}
cluster.env = {node: {"LD_PRELOAD": str(shim), "FAILING_READS": str(flag)} for node, flag in flags.items()}


def suspend():
    cluster.call("suspend", job, limit=120)[0] == 0 or missed("the job was not suspended")
    return len(cluster.call("logs", job)[1].split())


def expect_more_than(count, trouble):
    until(lambda: len(cluster.call("logs", job)[1].split()) > count + 5 or cluster.listing("jobs")[0]["state"] == "failed", 120)
    lines = cluster.call("logs", job)[1].split()
    if len(lines) <= count + 5 or lines != list(map(str, range(len(lines)))):
        verdict(False, f"after {trouble}, the job is {cluster.listing('jobs')[0]}")


with cluster:
    job = cluster.detach(program)
    expect_more_than(0, "its start")
    count = suspend()
    for flag in flags.values():
        flag.touch()
    cluster.call("resume", job)
    until(lambda: all("a checkpoint on this disk" in cluster.log(it) for it in cluster.nodes), 120) or missed("a copy was not read")
    for flag in flags.values():
        flag.unlink()
    expect_more_than(count, "errors that passed")

    count = suspend()
    cluster.kill("node1")
    flags["node1"].write_text("one page")
    cluster.start("node1")
    if not until((SCRATCH / "node1-fails.written").exists, 120) or cluster.call("health", "--wait", limit=120)[0] != 0:
        verdict(False, "the copy with a bad sector was not replaced")
    cluster.kill("node0")
    cluster.wipe("node0")
    cluster.start("node0")
    cluster.call("resume", job)
    expect_more_than(count, "a bad sector and the loss of the other disk")
verdict(True, "the job outlasted both")
