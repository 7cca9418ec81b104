#!/usr/bin/env python3
"""A page that the node cannot read is never saved or sent as zeros. A preloaded library makes protected pages unreadable.
If it does so in one worker, as a memory error would, the thread is restored and gives the right answer.
If it does so in every process, as some kernels do, the node refuses to start and says why."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("guarded.c"))
shim, victim = SCRATCH / "unforced.so", SCRATCH / "victim"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("unforced.c"), "-o", shim], check=True)
cluster = Cluster(nodes=3)
cluster.env = {name: {"LD_PRELOAD": str(shim), "VICTIM": str(victim)} for name in cluster.nodes}
with cluster:
    job = cluster.detach(program)
    until(lambda: "saved" in cluster.call("logs", job)[1], 30) or cannot_tell("the job took no checkpoint")
    thread = cluster.listing("threads", job)[0]
    victim.write_text(str(cluster.family(thread["node"])[1]))
    # The page must be read only if the thread goes where its checkpoint is not.
    cluster.call("move", job, "--to", next(node for node in cluster.nodes if node not in [thread["node"], *thread["holders"]]))
    status, output = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
    if status != 0 or "the page has 7" not in output:
        verdict(False, f"the job's status is {status}, and it printed {output!r}")

    cluster.kill("node0")
    del cluster.env["node0"]["VICTIM"]
    cluster.start("node0")
    refused = until(cluster.running["node0"].poll, 30) and "proc_mem.force_override" in cluster.log("node0")
    verdict(refused, f"the thread kept its page, and a node {'refuses' if refused else 'agrees'} to run on such a kernel")
