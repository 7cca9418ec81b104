#!/usr/bin/env python3
"""A link that a store cannot hold fails its job with the reason. The job's other results are published."""
import os

from stores_rig import SHARED, Cluster, S3Server, allowing, demand, verdict

server = S3Server()
with allowing(Cluster(), server.endpoint) as cluster:
    for nth, (url, top, target, ranks, why) in enumerate([
        ("s3://bucket", server.bucket, "run", 1, "S3 has no links"),
        (SHARED.as_uri(), SHARED, "/etc", 1, "leads out"),
        (SHARED.as_uri(), SHARED, "../run", 1, "leads out"),
        (SHARED.as_uri(), SHARED, ".ssh", 1, "hidden name"),
        (SHARED.as_uri(), SHARED, "run", 2, "another thread's files"),
    ]):
        script = f"mkdir run; echo 7 > run/model; ((TIDEWATER_RANK != {ranks - 1})) || ln -s {target} latest"
        status, _, err = cluster.call("run", f"-n{ranks}", f"--output={url}/{nth}/", "--with=ln", "--with=mkdir", "bash", "--", "-c", script)
        demand(status == 125 and why in err and "latest" in err, f"a link to {target} gave {status}: {err}")
        demand((top / f"{nth}/run/model").read_text() == "7\n" and not os.path.lexists(top / f"{nth}/latest"), f"{top}/{nth} is wrong")
    for run in "a", "b":
        status, _, err = cluster.call("run", f"--output={SHARED.as_uri()}/out/", "--with=ln", "--with=mkdir", "bash", "--", "-c", f"mkdir {run} d; ln -s $PWD/{run} d/latest")
        demand(status == 0 and os.readlink(SHARED / "out/d/latest") == f"../{run}", f"an absolute link gave {status}: {err}")
verdict(True, "each link was published, or failed its job")
