#!/usr/bin/env python3
"""A node's cached copy of an input is damaged between two jobs, and later deleted, once while a job is using it. Each job must give the right answer.
So must one that reads or maps it after it is damaged. But on a node with no cache of checked blocks, a running job that has mapped it must fail
and say why, since it may have computed from the damage."""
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

    for flags in [], ["-DMAPPED"]:
        job = start(build(Path(__file__).with_name("late-sum.c"), *flags))
        damage()
        status, out = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
        if (status, out) != (0, "started\n2000006\n"):
            verdict(False, f"a job that {'mapped' if flags else 'read'} the damaged copy ended with {status}, and printed {out!r}")

    cluster.kill("node0")
    cluster.wrappers["node0"] = WITHOUT_FILE_CACHE
    cluster.start("node0")
    job = start(build(Path(__file__).with_name("late-sum.c"), "-DMAPPED"), "--", 10_000)
    damage()
    status, out, err = cluster.call("wait", job, limit=150)
    verdict(status is not None and "damaged its copy of data.bin" in out + err, f"damage under a running job gave {status}: {err.strip()}")
