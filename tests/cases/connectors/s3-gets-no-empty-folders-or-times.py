#!/usr/bin/env python3
"""A job publishes an empty folder and a file with an old time in S3. The folder gets no marker, and the object no `mtime` among its metadata."""
from connector_rig import allowing

# isort: split
from rig import Cluster, cannot_tell, verdict
from s3 import S3Server

server = S3Server()
with allowing(Cluster(), server.endpoint) as cluster:
    script = "mkdir logs; touch -d @1000000000 data"
    status, _, err = cluster.call("run", "--with=mkdir", "--with=touch", "--output=s3://bucket/out/", "bash", "--", "-c", f"echo 7 > data; {script}")
if status != 0:
    cannot_tell(f"the job gave {status}: {err}")
has_folder, modified = (server.bucket / "out/logs").exists(), (server.bucket / "out/data").stat().st_mtime
verdict(has_folder and modified == 1e9, f"the folder is {'there' if has_folder else 'missing'}, and the file has the time {modified}")
