#!/usr/bin/env python3
# Expected to fail.
"""A job's URLs may name 10,000 files, which an array's tasks share, and no tenant can keep the leader or the nodes from others (STORES.md;
SECURITY.md). No fault.

An array of 64 tasks names such a folder, and the controller's link carries 200 Mbit/s. Every node's lease lapses, and another tenant's threads
are frozen for seconds. With eight nodes of 32 CPUs it also shows at 1 Gbit/s. CONTROL=1 has four tasks.

Cause: `Caches::open_for` in crates/node/src/stores/cache.rs has each task that starts ask for its own copy of the list, which is 3 MB here,
and keeps only the first. The replies to heartbeats wait behind those copies, on the same connection."""
import re
from pathlib import Path

from rig import Cluster, build, cannot_tell, missed, until, verdict
from store_cases import CONTROL, MIB, SHARED, Link, allowing

NODES, TASKS = 4, 4 if CONTROL else 64
(SHARED / "in").mkdir()
for nth in range(10_000):
    (SHARED / f"in/{nth:0100}").touch()
program, cluster = build(Path(__file__).with_name("ticks.c")), Cluster(nodes=NODES, cpus=16)
link = Link(cluster, "head0", slows_replies=True)
with allowing(cluster):
    cluster.call("tenant", "add", "other")
    other = cluster.detach("--tenant=other", "-n", NODES, program)
    until(lambda: [it["state"] for it in cluster.listing("threads", other)] == ["running"] * NODES, 120) or cannot_tell("the other job did not start")
    link.bytes_per_s, before = 25e6, link.carried
    status, _, err = cluster.call("run", f"--array=1-{TASKS}", f"--input={SHARED.as_uri()}/in/", program, "--", "once", limit=180)
    sent_mib = (link.carried - before) // MIB
    lapses = [float(it) for node in cluster.nodes for it in re.findall(r"froze threads for ([\d.]+)s", cluster.log(node))]
    pauses = cluster.call("logs", other)[1].split()
status == 0 or missed(f"the array gave {status}: {err}")
# A busy host can cause a lapse too, so the copies of the list must also be seen.
verdict(not lapses or sent_mib < 12 * NODES, f"{NODES} nodes were sent {sent_mib} MiB; their leases lapsed for {lapses} s, and the other tenant stood still for {pauses} s")
