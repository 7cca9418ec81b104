#!/usr/bin/env python3
"""Each task of an array has two ranks, of which the last writes `result`. Task 2 is run again, and a later job reads the folder.

A task that is run again replaces what its own index published (STORES.md, Publishing). But the first run named that file
`result.task-2.thread-1` and the second names it `result.task-2`. The old result stays, and the later job counts task 2 twice.
No process fails. With CONTROL=1 rank 0 writes the file.
"""
from connector_rig import CONTROL, SHARED, allowing, contents

# isort: split
from rig import Cluster, cannot_tell, verdict

out = f"{SHARED.as_uri()}/out/"
with allowing(Cluster()) as cluster:
    for indices, run in ("0-2%1", "old"), ("2", "new"):
        script = f"if [ $TIDEWATER_RANK = {0 if CONTROL else 1} ]; then echo $TIDEWATER_INDEX-{run} > result; fi"
        status, _, err = cluster.call("run", "-n2", f"--array={indices}", f"--output={out}", "bash", "--", "-c", script)
        if status != 0:
            cannot_tell(f"the array gave {status}: {err}")
    status, read, err = cluster.call("run", f"--input={out}", "--with=cat", "bash", "--", "-c", "cat out/result*")
if status != 0:
    cannot_tell(f"the reader gave {status}: {err}")
verdict(sorted(read.split()) == ["0-old", "1-old", "2-new"], f"the later job read {read.split()} from {list(contents(SHARED / 'out'))}")
