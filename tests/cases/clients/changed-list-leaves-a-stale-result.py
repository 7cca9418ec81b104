#!/usr/bin/env python3
"""An array is run again with a sample added at the head of its list. The old `b.txt` stays, and the new one is `b.txt.task-1`."""
from rig import Cluster, cannot_tell, verdict
from store_rig import SHARED, allowing

with allowing(Cluster()) as cluster:
    for version, samples in ("old", ["b"]), ("new", ["a", "b"]):
        script = f"samples=({' '.join(samples)}); echo {version} > ${{samples[TIDEWATER_INDEX]}}.txt"
        status, _, err = cluster.call("run", f"--array=0-{len(samples) - 1}", f"--output={SHARED.as_uri()}/out/", "bash", "--", "-c", script, limit=150)
        if status != 0:
            cannot_tell(f"the array gave {status}: {err}")
found = {it.name: it.read_text() for it in SHARED.glob("out/*.txt*")}
verdict(found["b.txt"] == "new\n", f"the folder has {found}")
