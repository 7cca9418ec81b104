#!/usr/bin/env python3
"""An array publishes `parts/.done-INDEX` in a folder that Tidewater made for it. The cluster is upgraded when one of its two tasks has ended.

An upgrade keeps running jobs and their answers. But the new release takes the array's own folder for the user's, and renames the later task's
file. The array succeeds with half its results under other names. With CONTROL=1 the new release runs the whole array, with the same restart.
"""

import rig
from operator_rig import CONTROL, stop, wait_until_up
from rig import SCRATCH, Cluster, cannot_tell, skip, until, verdict
from upgrade.past_releases import SECOND

new = rig.BIN
if not CONTROL:
    rig.BIN = SECOND.binary if SECOND.prepare() else skip(SECOND.no_history)
store = SCRATCH / "store"
store.mkdir()
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--stores", f"file://{store}")
    job = cluster.detach("--array", "0-1%1", "--output", f"file://{store}/out", "--with", "sleep", "--with", "mkdir",
                         "sh", "--", "-c", "sleep 3; mkdir parts; echo ok > parts/.done-$TIDEWATER_INDEX")
    until((store / "out/parts/.done-0").exists, 30) or cannot_tell("the first task published nothing")
    stop(cluster, *cluster.nodes, "head0")
    rig.BIN = new
    for words in cluster.commands.values():
        words[0] = new
    cluster.start(*cluster.commands)
    wait_until_up(cluster, *cluster.nodes)
    status, _, err = cluster.call("wait", job)
    names = sorted(path.name for path in (store / "out/parts").iterdir())
    verdict(status == 0 and names == [".done-0", ".done-1"], f"the array has status {status}, says {err!r}, and published {names}")
