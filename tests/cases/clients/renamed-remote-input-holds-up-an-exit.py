#!/usr/bin/env python3
"""A job writes a result and renames a remote input, which is then removed from its store. No fault. The job must end, and deliver its result.
Its exit must not wait to copy that input. With CONTROL=1 the input stays."""
from rig import SCRATCH, Cluster, cannot_tell, until, verdict
from store_rig import CONTROL, SHARED, allowing

(SHARED / "reads").write_text("ACGT\n")
with allowing(Cluster(nodes=2)) as cluster:
    script = "echo 42 > result; mv reads reads.done; echo renamed; sleep 8"
    job = cluster.detach(f"--input={SHARED.as_uri()}/reads", "--with=mv", "--with=sleep", "bash", "--", "-c", script)
    until(lambda: "renamed" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    if not CONTROL:
        (SHARED / "reads").unlink()
    status, _, err = cluster.call("wait", job, limit=40)
    cluster.call("fetch", job)
verdict(status is not None and (SCRATCH / "result").exists(), f"the job gave {status}, and {err[:200]!r}")
