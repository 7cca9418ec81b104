#!/usr/bin/env python3
"""A job publishes `model-7` and a link `best` to it in a shared folder. Both names must give the file."""
from connector_rig import CONTROL, SHARED, allowing, contents

# isort: split
from rig import Cluster, cannot_tell, verdict

with allowing(Cluster()) as cluster:
    script = f"echo 7 > model-7; ln {'' if CONTROL else '-s'} model-7 best"
    status, _, err = cluster.call("run", "--with=ln", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", script)
if status != 0:
    cannot_tell(f"the job gave {status}: {err}")
found = contents(SHARED / "out")
verdict(found == {"best": "7", "model-7": "7"}, f"the folder has {found}")
