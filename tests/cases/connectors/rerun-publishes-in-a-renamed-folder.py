#!/usr/bin/env python3
# Needs root.
"""On NFS, a user keeps a job's results with `mv out kept`, and runs it again. The nodes still have `out` in their caches of names.
The new file must be in `out`, and `kept` must stay as it was. With CONTROL=1 the user first waits until those caches have run out."""
from connector_rig import CONTROL, SHARED, contents
from nfs_rig import SERVER, nfs_cluster

# isort: split
import time

from rig import verdict

(SERVER / "out").mkdir()
with nfs_cluster(nodes=2) as cluster:
    def run(word):
        return cluster.call("run", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", f"echo {word} > result")[0]
    first = run("first")
    (SERVER / "out").rename(SERVER / "kept")
    time.sleep(32 if CONTROL else 2)
    second = run("second")
found = contents(SERVER / "kept"), contents(SERVER / "out")
verdict(found == ({"result": "first"}, {"result": "second"}), f"the jobs gave {first} and {second}; kept/ has {found[0]}, and out/ has {found[1]}")
