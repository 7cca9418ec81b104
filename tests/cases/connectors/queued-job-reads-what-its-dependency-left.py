#!/usr/bin/env python3
"""A job with `--after` still waits for quota when its user changes its input folder. It must read what was there when the
earlier job ended, or fail by name. One whose store is away just then waits for it, and fails by name if an object is rewritten meanwhile."""
from connector_rig import SHARED, about, allowing

# isort: split
import time

from rig import Cluster, cannot_tell, until, verdict
from s3 import Proxy, S3Server, error_reply

server = S3Server()
proxy = Proxy(server)
with allowing(Cluster(), SHARED.as_uri(), proxy.endpoint) as cluster:
    cluster.call("tenant", "set", "default", "--max-threads=2")
    other, first, jobs = cluster.detach("sleep", "--", 600), cluster.detach("sleep", "--", 5), {}
    for change in "added", "removed":
        (SHARED / change).mkdir()
        (SHARED / change / "a").write_text("a\n")
        jobs[change] = cluster.detach(f"--after={first}", "-n2", f"--input={SHARED.as_uri()}/{change}/", "--with=cat", "bash", "--", "-c", f"cat {change}/*")
        (SHARED / change / "b").write_text("b\n")
    cluster.call("wait", first)
    time.sleep(3)
    (SHARED / "added/c").write_text("c\n")
    (SHARED / "removed/b").unlink()
    if any(about(cluster, job)["started_at"] for job in jobs.values()):
        cannot_tell("the jobs did not wait for quota")
    cluster.call("cancel", other)
    found = {change: (cluster.call("wait", job), cluster.call("logs", job)[1].split()) for change, job in jobs.items()}
    if (found["added"][0][0], sorted(found["added"][1])) != (0, list("aabb")) or "removed/b has been changed or removed" not in found["removed"][0][2]:
        verdict(False, f"the jobs gave {found}")

    server.put("in/a", b"a\n")
    proxy.on_request = lambda _: error_reply(503, "ServiceUnavailable")
    job = cluster.detach("--after", cluster.detach("true"), "--input=s3://bucket/in/", "cat", "--", "in/a")
    if not until(lambda: "503" in (about(cluster, job)["waiting"] or ""), 30):
        cannot_tell("the job does not wait for its store")
    time.sleep(10)
    server.put("in/a", b"later\n")
    proxy.behave()
    status, _, err = cluster.call("wait", job)
verdict(status == 125 and "in/a has been changed" in err, f"the job whose store was away gave {status}: {err}")
