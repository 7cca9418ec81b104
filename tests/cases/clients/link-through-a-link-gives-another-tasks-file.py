#!/usr/bin/env python3
"""Each task writes `step9/model`, and links `latest -> step9` and `best -> latest/model`. After the fetch, `best.task-1` is task 0's model.

"A link follows its target if that gets another name" (PROGRAMS.md), but targets are resolved as text. With CONTROL=1 it is `best -> step9/model`.
"""
from client_rig import CONTROL, PROJECT, text_of
from rig import Cluster, cannot_tell, verdict

script = f"mkdir step9; echo $TIDEWATER_INDEX > step9/model; ln -s step9 latest; ln -s {'step9' if CONTROL else 'latest'}/model best"
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "--array=0-2", "--with=ln", "--with=mkdir", "bash", "--", "-c", script, cwd=PROJECT)
if status:
    cannot_tell(err)
read = [text_of(PROJECT / name).strip() for name in ("best.task-0", "best.task-1", "best.task-2")]
verdict(read == ["0", "1", "2"], f"the tasks' links read {read}")
