#!/usr/bin/env python3
"""A connection stalls as `run` submits its job. It repeats the request on another, is refused for quota, and exits with 125.

A refused job must not run, since its script submits it again. But a refusal is not kept with its key. The quota
comes free, the stalled connection recovers, and the job starts with nobody attached. CONTROL=1 loses the stalled bytes instead.
"""
from late_copy import Stall
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

source = SCRATCH / "nap.c"
source.write_text("#include <unistd.h>\nint main(void) { sleep(600); }")
program = build(source)
with Cluster() as cluster:
    cluster.call("tenant", "set", "default", "--max-threads", 1)
    first = cluster.detach(program)
    stall = Stall(cluster, least=400)
    status, _, err = stall.call("run", "--name", "refused", program, "--", "x" * 200)
    if status != 125 or "quota" not in err:
        cannot_tell(f"run gave {status}: {err}")
    cluster.call("cancel", first)
    stall.recover()
    jobs = until(lambda: cluster.listing("jobs", "--name", "refused"), 5) or []
    verdict(not jobs, f"run said that the job was refused, and its states are now {[job['state'] for job in jobs]}")
