#!/usr/bin/env python3
# Expected to fail.
"""A job is cancelled, and the only controller is paused for just over two minutes while the job's file is on its way. The pause should cost only time.
Instead the controller counts its own pause as the threads' silence, gives the file up the moment that it wakes, and has the checkpoints erased. (Takes 140 s.)"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

MIB = 200
program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=2) as cluster:
    job = cluster.detach(program, "--", "file-and-wait", MIB)
    if not until(lambda: "written" in cluster.call("logs", job)[1], 60):
        cannot_tell("the job did not start")
    cancel = subprocess.Popen([BIN, "cancel", job], env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)})
    segments = lambda: sum(file.stat().st_size for file in (cluster.folder / "head0/output").iterdir())
    deadline = time.time() + 30
    while segments() < 4 << 20 and time.time() < deadline:
        time.sleep(0.002)
    cluster.signal(signal.SIGSTOP, "head0")
    cancel.kill()
    if not 4 << 20 <= segments() < MIB << 20:
        cannot_tell("the pause missed the delivery")
    time.sleep(10 if "--control" in sys.argv else 123)
    cluster.signal(signal.SIGCONT, "head0")
    cluster.call("wait", job)
    status, _, err = cluster.call("fetch", "--output-dir", SCRATCH / "out", job)
    file = SCRATCH / "out/result.dat"
    size = file.stat().st_size if file.exists() else 0
    verdict(status == 0 and size > MIB << 20, f"fetch had status {status}, and result.dat has {size >> 20} of {MIB} MiB; {err.strip()}")
