#!/usr/bin/env python3
"""A node's cached copy of an input is damaged between two jobs, and later deleted, once while a job is using it. Each job must give the right answer.
So must one that reads or maps it after it is damaged. That holds on a node without userfaultfd too."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
data = SCRATCH / "data.bin"
data.write_bytes(bytes([2]) * 1_000_003)
with Cluster(nodes=2) as cluster:
    def check(when):
        status, out, err = cluster.call("run", "--input", data, program, "--", "sum", "data.bin")
        if (status, out) != (0, "2000006\n"):
            verdict(False, f"{when}, the status was {status} and the sum of 2000006 came out as {out.strip()} {err.strip()}")

    def damage():
        copy.chmod(0o644)
        with open(copy, "r+b") as file:
            file.seek(500_000)
            file.write(bytes([2 ^ 64]))

    def start(*words):
        job = cluster.detach("--input", data, *words)
        until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
        return job

    cluster.call("drain", "node1")
    check("with no damage")
    [copy] = [file for file in (cluster.folder / "node0/blobs").iterdir() if file.stat().st_size == 1_000_003]
    damage()
    check("after damage")
    copy.unlink()
    check("after deletion")

    job = start(program, "--", "tick", 50)
    copy.unlink()
    for worker in cluster.family("node0")[1:]:
        os.kill(worker, signal.SIGKILL)
    status, _, err = cluster.call("wait", job)
    if status != 0:
        verdict(False, f"a job whose worker needed the deleted copy ended with {status}: {err.strip()}")

    def check_late_sum(which, *flags):
        job = start(build(Path(__file__).with_name("late-sum.c"), *flags))
        damage()
        status, out = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
        if (status, out) != (0, "started\n2000006\n"):
            verdict(False, f"a job that {which} ended with {status}, and printed {out!r}")

    check_late_sum("read the damaged copy")
    check_late_sum("mapped the damaged copy", "-DMAPPED")
    cluster.kill("node0")
    cluster.wrappers["node0"] = WITHOUT_USERFAULTFD
    cluster.start("node0")
    check_late_sum("mapped the damaged copy without userfaultfd", "-DMAPPED")
    verdict(True, "every job gave the right sum")
