#!/usr/bin/env python3
"""A node's copy of an input is damaged after a job has started, and the job uses its mapping of it long before the node would next read the copy back.
The job must give the right sum. So must one that then moves to a sound node, one whose leader restarts as it ends,
and one that made its mapping on another node. The nodes are denied userfaultfd, since such nodes once let a job see the damage."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("late-sum.c"), "-DMAPPED")
data = SCRATCH / "data.bin"
data.write_bytes(bytes([2]) * 1_000_003)
cluster = Cluster(nodes=2)
cluster.wrappers = dict.fromkeys(cluster.nodes, WITHOUT_USERFAULTFD)
with cluster:
    def start_on_damage(*words, comes=False):
        job = cluster.detach("--input", data, program, "--", *words)
        until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
        if comes:
            cluster.call("undrain", "node0")
            cluster.call("drain", "node1")
            if not cluster.listing("threads", job):
                return job  # On a busy machine it may have ended first.
        [copy] = [file for file in (cluster.folder / "node0/blobs").iterdir() if file.stat().st_size == 1_000_003]
        copy.chmod(0o644)
        with open(copy, "r+b") as file:
            file.write(bytes([2 ^ 64]))
        return job

    def judge(job, which):
        (status, _, err), said = cluster.call("wait", job), cluster.call("logs", job)[1].split()[-1]
        if (status, said) != (0, "2000006"):
            verdict(False, f"a job that {which} ended with {status}, and the sum of 2000006 came out as {said}. {err.strip()}")

    cluster.call("drain", "node1")
    time.sleep(15)  # A node reads its files back most often just after it starts.
    judge(start_on_damage(), "stayed")

    job = start_on_damage()
    cluster.signal(signal.SIGSTOP, "head0")
    time.sleep(2.2)
    cluster.kill("head0")
    cluster.start("head0")
    judge(job, "lost its leader")

    job = start_on_damage(5)
    until(lambda: len(cluster.call("logs", job)[1].split()) > 1, 30)
    cluster.call("undrain", "node1")
    cluster.call("drain", "node0")
    judge(job, "moved")

    judge(start_on_damage(10, comes=True), "came with its mapping")
    verdict(True, "every job gave the right sum")
