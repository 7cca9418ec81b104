#!/usr/bin/env python3
# Needs root.
"""Three nodes of five have never had the shared folder mounted. Jobs must still list their inputs there, and publish there."""
import os

from rig import Cluster, skip, verdict
from store_rig import SHARED, allowing

if os.geteuid():
    skip("it needs root")
(SHARED / "in").mkdir()
for name in "ab":
    (SHARED / "in" / name).touch()
cluster = Cluster(nodes=5, cpus=1)
for node in cluster.nodes[:3]:
    cluster.wrappers[node] = ["unshare", "-m", "sh", "-c", f'mount -t tmpfs none {SHARED} && exec "$@"', "sh"]
with allowing(cluster):
    for nth in range(8):
        status, _, err = cluster.call("run", f"--input={SHARED.as_uri()}/in/", f"--output={SHARED.as_uri()}/{nth}", "bash", "--", "-c", "echo in/* > seen")
        found = [path.read_text() for path in SHARED.glob(f"{nth}/seen")]
        if (status, found) != (0, ["in/a in/b\n"]):
            verdict(False, f"a job gave {status} and {err!r}, and published {found}")
verdict(True, "every job used the real folder")
