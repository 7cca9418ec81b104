#!/usr/bin/env python3
"""A job has succeeded, and is removed while `run --after` it waits for a slow store to be tried.

`--after` fails a job only if the other did not succeed. The submission may be refused, since that job is gone, or be run.
Instead it is accepted, and fails with a false reason. CONTROL=1 removes the first job after `run` has returned.
"""
import os
import socket
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, cannot_tell, verdict

with Cluster() as cluster, socket.create_server(("127.0.0.1", 0)) as store, ThreadPoolExecutor() as pool:
    endpoint = f"http://127.0.0.1:{store.getsockname()[1]}"
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(AWS_ENDPOINT_URL=endpoint, AWS_ACCESS_KEY_ID="id", AWS_SECRET_ACCESS_KEY="secret", AWS_REGION="here")
    cluster.call("tenant", "set", "default", "--stores", endpoint)
    first = cluster.detach("true")
    if cluster.call("wait", first)[0] != 0:
        cannot_tell("the first job failed")
    run = pool.submit(cluster.call, "run", "--detach", "--after", first, "--output", "s3://bucket/out", "true")
    store.settimeout(15)
    with store.accept()[0]:
        if os.environ.get("CONTROL"):
            run.result()
        cluster.call("rm", first)
        status = run.result()[0]
    reasons = [job["reason"] for job in cluster.listing("jobs")]
    verdict("did not succeed" not in str(reasons), f"run gave {status}, and its job's reason is {reasons}")
