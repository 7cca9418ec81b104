#!/usr/bin/env python3
"""Nodes that are denied userfaultfd, and have a `ulimit -f`, once had no cache of checked blocks. Such a node's copies of a mapped input and of
a program are damaged under their jobs, and it dies before it would next read them back. Both jobs must succeed with the right sum."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

mapper, constants = build(Path(__file__).with_name("late-sum.c"), "-DMAPPED"), build(Path(__file__).with_name("constant-table.c"))
data = SCRATCH / "data.bin"
data.write_bytes(bytes([2]) * 1_000_003)
cluster = Cluster(nodes=3)
cluster.wrappers = dict.fromkeys(cluster.nodes, ["prlimit", f"--fsize={1 << 40}", *WITHOUT_USERFAULTFD])
with cluster:
    def start_on_damage(file, *words):
        job, sound = cluster.detach("--checkpoint-every", "1s", *words), file.read_bytes()
        until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("a job did not start")
        [copy] = [it for it in (cluster.folder / "node0/blobs").iterdir() if it.stat().st_size == len(sound)]
        copy.chmod(0o644)
        with open(copy, "r+b") as opened:
            opened.seek(sound.index(data.read_bytes()) + 500_000)
            opened.write(bytes([2 ^ 64]))
        return job

    for node in "node1", "node2":
        cluster.call("drain", node)
    time.sleep(15)  # A node reads its files back most often just after it starts.
    jobs = [start_on_damage(data, "--input", data, mapper, "--", 8), start_on_damage(constants, constants)]
    for node in "node1", "node2":
        cluster.call("undrain", node)
    time.sleep(6)
    cluster.kill("node0")
    ends = [(cluster.call("wait", job)[0], cluster.call("logs", job)[1]) for job in jobs]
    verdict(ends == 2 * [(0, "started\n2000006\n")], f"the sums should be 2000006, and the jobs ended with {ends}")
