#!/usr/bin/env python3
# Needs root.
"""Names that users choose stay text in the members' logs, which operators and their alerts read line by line.

A tenant names an input with a line break, followed by words that look like a line of the log. The input is too large for a node's disk,
so the node logs its name. CONTROL=1 has a space in place of the line break."""
from guards_rig import CONTROL, ORDINARY, tenant
from rig import SCRATCH, Cluster, build, missed, until, verdict

FORGED = "2030-01-01T00:00:00.000000Z ERROR tidewater_node: the disk has not answered"
program, cluster, data = build(ORDINARY), Cluster(nodes=2), SCRATCH / f"data{' ' if CONTROL else chr(10)}{FORGED}"
data.write_bytes(b"x" * (40 << 20))
for node in cluster.nodes:
    (cluster.folder / node).mkdir()
    cluster.wrappers[node] = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs -o size=32m disk "$0" && exec "$@"', cluster.folder / node]
with cluster:
    status, _, err = cluster.call("run", "--detach", "--input", data.name, program, config=tenant(cluster, "lab"))
    status == 0 or verdict(not CONTROL and "name" in err, f"the job was refused: {err.strip()}")
    lines = until(lambda: [it for node in cluster.nodes for it in cluster.log(node).splitlines() if FORGED in it], 30)
    lines or any("gives back" in cluster.log(it) for it in cluster.nodes) or missed("no node failed to store the input")
verdict(not any(it.startswith(FORGED) for it in lines or []), f"a node's log has {(lines or [])[:1]}")
