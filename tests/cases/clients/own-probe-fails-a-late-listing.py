#!/usr/bin/env python3
# Needs root.
"""A job publishes beside its inputs, and the store hangs during its submission. Nobody touches the folder, so the job must succeed once the store
is back (STORES.md, "is slow"). With CONTROL=1 its output folder lies elsewhere."""
from network_folder import mounted

# isort: split
from rig import SCRATCH, Cluster, verdict
from store_rig import CONTROL, SHARED, allowing

SERVER, HUNG = SCRATCH / "server", SCRATCH / "server.hung"
with mounted(SERVER, SHARED), allowing(Cluster(nodes=2)) as cluster:
    (SERVER / "data").mkdir()
    for nth in range(100):
        (SERVER / f"data/{nth}").write_text("x")
    HUNG.touch()
    job = cluster.detach(f"--input={SHARED.as_uri()}/data/", f"--output={SHARED.as_uri()}/{'out' if CONTROL else 'data'}/", "--with=cat", "bash", "--", "-c", "cat data/* > all")
    HUNG.unlink()
    status, _, err = cluster.call("wait", job)
verdict(status == 0, f"the job gave {status}: {err.strip()}")
