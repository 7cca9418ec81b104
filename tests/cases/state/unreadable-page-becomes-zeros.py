#!/usr/bin/env python3
# Expected to fail.
"""A page that the node cannot read should stop a checkpoint or a move, or the node should refuse to run on such a kernel.
Instead it is saved and sent as zeros, and the job succeeds with a wrong answer. A preloaded library stands in for a kernel on which
/proc/PID/mem does not read through PROT_NONE. FORCED=1 is the control."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("guarded.c"))
shim = SCRATCH / "unforced.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("unforced.c"), "-o", shim], check=True)
with Cluster(nodes=2) as cluster:
    if not os.environ.get("FORCED"):
        cluster.kill(*cluster.nodes)
        cluster.env = {name: {"LD_PRELOAD": str(shim)} for name in cluster.nodes}
        cluster.start(*cluster.nodes)
        time.sleep(6)
        if all(cluster.running[name].poll() for name in cluster.nodes):
            verdict(True, "the nodes refuse to run on such a kernel")
    job = cluster.detach(program)
    if until(lambda: "saved" in cluster.call("logs", job)[1], 30):
        here = cluster.listing("threads", job)[0]["node"]
        cluster.call("move", job, "--to", next(node for node in cluster.nodes if node != here), limit=10)
    status, output = cluster.call("wait", job, limit=30)[0], cluster.call("logs", job)[1]
    verdict(status is not None and "the page has 0" not in output, f"the job's status is {status}, and it printed {output!r}")
