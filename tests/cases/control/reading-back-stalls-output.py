#!/usr/bin/env python3
"""A new leader reads a running job's output back before it adds to it, here 500 MiB at 20 MB/s. Other jobs on the same nodes must print meanwhile."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

here = Path(__file__).resolve().parent
program = build(here.parent / "security" / "ordinary.c")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", here / "slow-reads.c", "-o", SCRATCH / "slow.so"], check=True)
with Cluster(nodes=1, cpus=1) as cluster:
    def stored_bytes():
        return sum(it["storage_bytes"] for it in cluster.listing("tenant", "list"))

    cluster.detach("--checkpoint-every", "never", program, "--", "print", 500_000, *["say", "more", "sleep", 1] * 400)
    until(lambda: stored_bytes() > 500_000 << 10, 180) or cannot_tell("the job is too slow here")
    cluster.kill("head0")
    cluster.env["head0"] = {"LD_PRELOAD": str(SCRATCH / "slow.so")}
    cluster.start("head0")
    until(lambda: cluster.log("head0").count("leading in term") == 2, 60) or cannot_tell("the controller does not lead")
    time.sleep(2)
    began = time.time()
    status, out, _ = cluster.call("run", program, "--", "say", "hello", limit=60)
    took, before = time.time() - began, stored_bytes()
    goes_on = until(lambda: stored_bytes() > before, 120)
    verdict(status == 0 and "hello" in out and took < 12 and goes_on,
            f"the other job had status {status} after {took:.0f} s, and the large one " + ("went on" if goes_on else "printed no more"))
