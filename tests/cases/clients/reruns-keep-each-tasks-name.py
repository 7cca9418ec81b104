#!/usr/bin/env python3
# Needs root.
"""Tasks that all write `result` are run again: some together, and then all. The store must hold each task's last result, once.

A Zarr store, and a dot file in a folder of the job's own, keep their names throughout. The FUSE folder has no extended attributes.
"""
from network_folder import mounted

# isort: split
from rig import SCRATCH, Cluster, verdict
from s3 import S3Server
from store_rig import SHARED, allowing


def start(url, indices, run):
    script = f"i=$TIDEWATER_INDEX; mkdir $i.zarr; for name in result $i.zarr/.zarray $i.zarr/.done; do echo $i {run} > $name; done"
    return cluster.detach(f"--array={indices}", f"--output={url}/out", "--with=mkdir", "bash", "--", "-c", script)


server, wrong = S3Server(), []
with mounted(SCRATCH / "server", SHARED / "nfs") as nfs, allowing(Cluster(), server.endpoint) as cluster:
    for url, folder in ("s3://bucket", server.bucket), (SHARED.as_uri(), SHARED), (nfs.as_uri(), nfs):
        for run, arrays, tasks in (1, ["2", "3"], [2, 3]), (2, ["0-3%1"], range(4)):
            statuses = [cluster.call("wait", job, limit=120)[0] for job in [start(url, indices, run) for indices in arrays]]
            for pattern in "result*", "?.zarr/.zarray", "?.zarr/.done":
                found = sorted(path.read_text() for path in (folder / "out").glob(pattern))
                if set(statuses) != {0} or found != [f"{task} {run}\n" for task in tasks]:
                    wrong.append((url, statuses, pattern, found))
verdict(not wrong, wrong or "each task's last result was there once")
