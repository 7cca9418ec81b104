#!/usr/bin/env python3
# Expected to fail.
"""docs/PROGRAMS.md says that if a value from rdtsc reaches a message, recovery notices and fails the job.
Here the receiver has ended by the time that the sender's node crashes. The job succeeds, and the value that was sent is not the value that was received.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import *

HERE = Path(__file__).resolve().parent
program = build(HERE / "stray.c")
with Cluster(nodes=3) as cluster:
    job = cluster.detach("-n", 2, program)
    if not until(lambda: "received" in cluster.call("logs", job)[1], 30):
        cannot_tell("rank 1 printed nothing")
    time.sleep(1)
    node = cluster.listing("threads", job)[0]["node"]
    cluster.kill(node)
    cluster.start(node)
    status, _, err = cluster.call("wait", job)
    if status is None:
        cannot_tell("the job did not end")
    out = cluster.call("logs", job)[1]
    values = {line.split()[1] for line in out.splitlines()}
    # Narrowing the claim in the documents is a fix too.
    is_claimed = "If such a value reaches a message or the output, recovery notices and" in Path("docs/PROGRAMS.md").read_text()
    verdict(status != 0 or len(values) == 1 or not is_claimed, f"status {status}, and the output is {out!r}")
