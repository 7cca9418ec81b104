#!/usr/bin/env python3
# Expected to fail.
"""On a node that can have no cache of checked blocks, a job computes from its mapping of a damaged input, and the node dies before it has read its
copy back. The job should give the right sum, or fail. It goes on elsewhere, and succeeds with a wrong one."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("late-sum.c"), "-DMAPPED")
data = SCRATCH / "data.bin"
data.write_bytes(bytes([2]) * 1_000_003)
cluster = Cluster(nodes=3)
cluster.wrappers = dict.fromkeys(cluster.nodes, WITHOUT_FILE_CACHE)
with cluster:
    time.sleep(15)  # A node reads its files back most often just after it starts.
    job = cluster.detach("--input", data, "--checkpoint-every", "1s", program, "--", 8)
    until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    node = cluster.listing("threads", job)[0]["node"]
    [copy] = [file for file in (cluster.folder / node / "blobs").iterdir() if file.stat().st_size == 1_000_003]
    copy.chmod(0o644)
    with open(copy, "r+b") as file:
        file.write(bytes([2 ^ 64]))
    time.sleep(6)
    cluster.kill(node)
    status, out = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
    verdict(status not in (0, None) or out.endswith("2000006\n"), f"status {status}, and the sum of 2000006 came out as {out.split()[-1]}")
