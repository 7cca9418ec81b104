#!/usr/bin/env python3
"""All nodes reboot, which takes 12 s, while the controllers stay up. A queued job that is submitted meanwhile must wait for them
even if it names a shared folder, as one that names none does. CONTROL=1 leaves out the reboot."""
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from rig import SCRATCH, Cluster, cannot_tell, until, verdict

(shared := SCRATCH / "shared").mkdir()
(shared / "in").write_text("data\n")
with Cluster(nodes=3, heads=3) as cluster:
    cluster.call("tenant", "set", "default", "--stores", f"file://{shared}")
    reboot = threading.Timer(12, cluster.start, cluster.nodes if not os.environ.get("CONTROL") else [])
    if reboot.args:
        cluster.kill(*cluster.nodes)
        until(lambda: all(it["state"] == "down" for it in cluster.listing("nodes")), 30)
    reboot.start()
    flags = [[], ["--input", f"file://{shared}/in"], ["--output", f"file://{shared}/out/"]]
    plain, *others = ThreadPoolExecutor().map(lambda it: cluster.call("run", "--queue", *it, "true"), flags)
    reboot.join()
    if plain[0] != 0:
        cannot_tell(f"the plain job gave {plain}")
    verdict(not any(it[0] for it in others), f"the plain job waited and succeeded, and those with URLs gave {[(it[0], it[2].strip()) for it in others]}")
