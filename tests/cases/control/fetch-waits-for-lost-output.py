#!/usr/bin/env python3
# Expected to fail.
"""A job's files have been listed once, and then the only copy of its output is damaged. The guide says that `fetch` then says so at once.
Instead the leader answers 200 from its remembered listing and breaks off, and `fetch` tries again for ten minutes."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach(program, "--", "file", 4)
    if cluster.call("wait", job)[0] != 0 or cluster.call("fetch", "--output-dir", SCRATCH / "first", job)[0] != 0:
        cannot_tell("the job did not succeed")
    [segment] = (cluster.folder / "head0/output").iterdir()
    os.truncate(segment, 2 << 20)
    until(lambda: cluster.listing("jobs")[0]["state"] == "failed", 20) or cannot_tell("the loss was not noticed")
    status, _, err = cluster.call("fetch", "--output-dir", SCRATCH / "second", job, limit=40)
    verdict(status == 125, f"the job shows as failed, and fetch had status {status} after up to 40 s {err.strip()}")
