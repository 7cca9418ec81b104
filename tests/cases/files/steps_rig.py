"""Lets a second job compete for the storage that is kept for a result."""
import os
import time
from pathlib import Path

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

CONTROL = bool(os.environ.get("CONTROL"))


def judge(limit, steps, mib):
    """A job takes these steps and waits. A second writes until EDQUOT. The first is cancelled, and must deliver `result`."""
    program = build(Path(__file__).with_name("steps.c"))
    with Cluster(nodes=2, cpus=1) as cluster:
        cluster.call("tenant", "set", "default", "--max-storage", limit)
        job = cluster.detach(program, "--", *steps.split(), "s")
        if not until(lambda: "asleep" in cluster.call("logs", job)[1], 240) or f"result {mib}\n" not in cluster.call("logs", job)[1]:
            cannot_tell("the result was not accepted")
        time.sleep(2)
        other = cluster.detach(program, "--", "w", "other", 1000)
        print("the second job gave", cluster.call("wait", other, limit=240)[0], "and wrote", cluster.call("logs", other)[1].strip())
        cluster.call("cancel", job)
        status = cluster.call("wait", job, limit=240)[0]
        (folder := SCRATCH / "fetched").mkdir()
        fetched = cluster.call("fetch", job, cwd=folder)[0]
    sizes = {it.name: it.stat().st_size for it in folder.iterdir()}
    verdict(sizes == {"result": mib << 20}, f"the first job gave {status}, and its fetch {fetched} and {sizes}")
