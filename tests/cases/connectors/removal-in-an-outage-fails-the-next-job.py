#!/usr/bin/env python3
"""S3 is down as a job's last dependency ends, and an object of its input folder is removed before it is back. The job must fail
by that name, whether the object was there at submission or an earlier job published it. One whose folders were left alone must run."""
from connector_rig import about, allowing

# isort: split
import time

from rig import Cluster, cannot_tell, until, verdict
from s3 import Proxy, S3Server, error_reply

server = S3Server()
proxy = Proxy(server)
for name in "cut/a", "cut/b", "whole/a", "whole/b":
    server.put(name, name[-1].encode())
with allowing(Cluster(), proxy.endpoint) as cluster:
    cluster.call("tenant", "set", "default", "--max-threads=1")
    first_blocker = cluster.detach("sleep", "--", 600)
    maker = cluster.detach("--array=0-1", "--output=s3://bucket/made/", "bash", "--", "-c", "echo x > $TIDEWATER_INDEX")
    blocker = cluster.detach("--after", maker, "sleep", "--", 600)
    gate = cluster.detach("--after", maker, "true")
    jobs = [cluster.detach("--after", maker, "--after", gate, f"--input=s3://bucket/{it}/", "--with=cat", "bash", "--", "-c", f"cat {it}/*") for it in ("cut", "made", "whole")]
    cluster.call("cancel", first_blocker)
    cluster.call("wait", maker)
    if not until(lambda: about(cluster, blocker)["started_at"], 60) or about(cluster, gate)["started_at"]:
        cannot_tell("the last dependency did not wait for quota")
    proxy.on_request = lambda _: error_reply(503, "ServiceUnavailable")
    cluster.call("cancel", blocker)
    if not until(lambda: all("503" in (about(cluster, job)["waiting"] or "") for job in jobs), 60):
        cannot_tell("the jobs do not wait for their store")
    time.sleep(10)
    for name in "cut/b", "made/1":
        (server.bucket / name).unlink()
    server.refresh()
    proxy.behave()
    cut, made, whole = (cluster.call("wait", job) for job in jobs)
    out = cluster.call("logs", jobs[2])[1]
named = all(status == 125 and f"{name} has been changed or removed" in err for name, (status, _, err) in (("cut/b", cut), ("made/1", made)))
verdict(named and (whole[0], out) == (0, "ab"), f"the jobs gave {cut}, {made} and {whole} with {out!r}")
