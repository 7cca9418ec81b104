#!/usr/bin/env python3
# Expected to fail.
"""When one holder's disk stops answering, checkpoints should go to another node, as they do when it gives errors.
Instead checkpoint() never returns, the thread's own healthy node cannot be drained, and `health` says that all is safe."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("saver.c"))
shim = SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("sick_disk.c"), "-o", shim], check=True)
cluster = Cluster(nodes=4)
for name in cluster.nodes:
    cluster.env[name] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(cluster.folder / f"sickness-{name}")}
with cluster:
    job = cluster.detach(program, "--", 100_000)
    saved = lambda: cluster.call("logs", job)[1].count("saved")
    until(lambda: saved() > 5, 30) or cannot_tell("the job did not start")
    thread = cluster.listing("threads", job)[0]
    holder = next(name for name in thread["holders"] if name != thread["node"])
    (cluster.folder / f"sickness-{holder}").write_text(os.environ.get("SICKNESS", "h"))  # SICKNESS=e is the control.
    time.sleep(2)
    before = saved()
    went_on = until(lambda: saved() > before + 2, 90)
    verdict(went_on, f"{saved() - before} checkpoints have returned since {holder}'s disk hung; `health` exits {cluster.call('health')[0]}")
