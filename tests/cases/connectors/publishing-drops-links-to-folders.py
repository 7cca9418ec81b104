#!/usr/bin/env python3
"""A job publishes a folder and a link `latest` to it in a shared folder. It succeeds, with a notice, and the link is not there."""
from connector_rig import SHARED, allowing, contents

# isort: split
from rig import Cluster, cannot_tell, verdict

with allowing(Cluster()) as cluster:
    script = "mkdir run-7; echo 7 > run-7/model; ln -s run-7 latest"
    status, _, err = cluster.call("run", "--with=ln", "--with=mkdir", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", script)
if status != 0:
    cannot_tell(f"the job gave {status}: {err}")
found = contents(SHARED / "out/latest")
verdict(found == {"model": "7"}, f"the link leads to {found}")
