#!/usr/bin/env python3
"""A tenant with 20 MiB of storage runs jobs that each write 12 MiB, and removes each before the next. Every result must be whole.
One is removed while a controller is down, and all restart before that returns: no disk may keep its output. Nothing else may be removed."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, until, verdict

HEADS, RESULT = ["head0", "head1", "head2"], bytes(range(256)) * (12 << 12)
(SCRATCH / "result.c").write_text(r"""
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    if (argc > 1) return *argv[1] == 'w' ? pause() : puts("kept") < 0;
    FILE *file = fopen("result", "w");
    for (int at = 0; at < 12 << 20; at++) fputc(at, file);
    return fclose(file);
}
""")
program = build(SCRATCH / "result.c")


def require(holds, why):
    if not holds:
        verdict(False, why)


with Cluster(nodes=2, heads=3) as cluster:
    def large_files():
        return [path for head in HEADS for path in (cluster.folder / head / "output").iterdir() if size(path) > 1 << 20]

    def size(path):
        try:
            return path.stat().st_size
        except FileNotFoundError:
            return 0

    def make_result(name):
        job = cluster.detach(program, config=lab)
        statuses = [cluster.call(*words, config=lab)[0] for words in [("wait", job), ("fetch", job, "--output-dir", name)]]
        require(statuses == [0, 0] and (SCRATCH / name / "result").read_bytes() == RESULT, f"the {name} result is not whole: {statuses}")
        return job

    lab = SCRATCH / "lab.toml"
    cluster.call("tenant", "add", "lab", "--max-storage", "20MiB")
    lab.write_text(cluster.call("tenant", "token", "lab", "--config")[1])
    foreign, running = cluster.detach(program, "--", "print"), cluster.detach(program, "--", "wait", config=lab)
    cluster.call("wait", foreign)

    first = make_result("first")
    status, _, err = cluster.call("rm", foreign, running, "", first, config=lab)
    require(status == 125 and f"there is no job {foreign}" in err and f"{running} has not ended" in err, f"rm said {status}: {err}")
    require({job["id"] for job in cluster.listing("jobs")} == {foreign, running}, "rm did not remove just the tenant's ended job")

    second = make_result("second")
    require(until(lambda: len(large_files()) == 3 and len({path.name for path in large_files()}) == 1, 30), f"the disks have {large_files()}")
    cluster.kill("head2")
    require(cluster.call("rm", second[:8], config=lab)[0] == 0, "rm failed while a controller was down")
    cluster.kill("head0", "head1")
    cluster.start("head0", "head1")
    require(until(lambda: len(large_files()) == 1, 60), f"the controllers that are up still have {large_files()}")
    cluster.start("head2")
    require(until(lambda: not large_files(), 60), "the controller that was down still has the output")

    make_result("third")
    require(cluster.call("fetch", second)[0] == 125, "a removed job came back")
    verdict(cluster.call("logs", foreign)[:2] == (0, "kept\n"), "removed jobs left every disk, and another job's output was read last")
