#!/usr/bin/env python3
"""An array's tasks append to one table and to a new log, rewrite one file of the user's, and remove another. So does a second array.

Each line must be added once, however often and in whatever parts the arrays are fetched. No task's file may replace the user's."""
from change_rig import WORK, differences, texts, write
from rig import Cluster, verdict

write({"table": "head\n", "best": "old\n", "stale": ""})
SCRIPT = "echo row $TIDEWATER_INDEX >> table; echo done >> log"
with Cluster(nodes=2, cpus=1) as cluster:
    scripts = SCRIPT + "; echo $TIDEWATER_INDEX > best; rm stale", SCRIPT
    one, other = (cluster.detach("--array=0-2", "--input=.", "--with=rm", "bash", "--", "-ec", it, cwd=WORK) for it in scripts)
    statuses = [cluster.call("wait", it)[0] for it in (one, other)]
    statuses += [cluster.call("fetch", it, cwd=WORK)[0] for it in (one, f"{other}_2", other, one, other)]
wanted = {"table": "head\n" + "".join(f"row {it}\n" for it in "012201"), "log": "done\n" * 6, "best": "old\n"}
wrong = differences(wanted | {f"best.task-{it}": f"{it}\n" for it in range(3)}, texts())
verdict(set(statuses) == {0} and not wrong, f"the statuses are {statuses}, and {wrong} are wrong")
