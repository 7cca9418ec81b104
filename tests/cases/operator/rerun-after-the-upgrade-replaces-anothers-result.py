#!/usr/bin/env python3
"""Under 0.2.0 task 0 of an array publishes `result`, and task 1 fails. After the upgrade the user runs task 1 again.

"A task no longer replaces a file that another index has published, even in an earlier array" (CHANGELOG). But task 0's result is replaced.
With CONTROL=1 the new release runs both arrays, with the same restart.
"""

import os

import rig
from operator_rig import CONTROL, stop, wait_until_up
from rig import SCRATCH, Cluster, cannot_tell, skip, verdict
from upgrade.past_releases import SECOND

new = rig.BIN
if not CONTROL:
    rig.BIN = SECOND.binary if SECOND.prepare() else skip(SECOND.no_history)
store, arrays = SCRATCH / "store", []
store.mkdir()
with Cluster(nodes=2) as cluster:
    def run(indices, status):
        script = f"echo $TIDEWATER_INDEX > result; exit {status}"
        arrays.append(cluster.detach("--array", indices, "--output", f"file://{store}/out", "sh", "--", "-c", script))
        return cluster.call("wait", arrays[-1])[0]

    cluster.call("tenant", "set", "default", "--stores", f"file://{store}")
    if run("0-1", "$TIDEWATER_INDEX") != 1 or not (store / "out/result").exists():
        cannot_tell("the first array did not end as planned")
    stop(cluster, *cluster.nodes, "head0")
    rig.BIN = new
    for words in cluster.commands.values():
        words[0] = new
    cluster.start(*cluster.commands)
    wait_until_up(cluster, *cluster.nodes)
    if os.environ.get("REMOVE_FIRST"):
        cluster.call("rm", arrays[0])[0] == 0 or cannot_tell("the first array was not removed")
    run("1", 0) == 0 or cannot_tell("the second array failed")
    files = {path.name: path.read_text() for path in (store / "out").glob("result*")}
    verdict(sorted(files.values()) == ["0\n", "1\n"], f"the folder holds {files}")
