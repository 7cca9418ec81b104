#!/usr/bin/env python3
"""A job with `--after` still waits in the queue for quota when its user adds a late sample to its input folder.

With `--after`, inputs are recorded when the job starts (D11). But they were recorded as soon as the earlier job ended.
It succeeds without the sample. With CONTROL=1 the sample comes before the earlier job ends.
"""
from connector_rig import CONTROL, SHARED, about, allowing

# isort: split
import time

from rig import Cluster, cannot_tell, verdict

(SHARED / "in").mkdir()
(SHARED / "in/a").write_text("a\n")
with allowing(Cluster()) as cluster:
    cluster.call("tenant", "set", "default", "--max-threads=2")
    other = cluster.detach("sleep", "--", "100")
    first = cluster.detach("sleep", "--", "3")
    job = cluster.detach(f"--after={first}", "-n2", f"--input={SHARED.as_uri()}/in/", "--with=cat", "bash", "--", "-c", "cat in/*")
    if not CONTROL:
        cluster.call("wait", first)
        time.sleep(2)
    (SHARED / "in/b").write_text("b\n")
    time.sleep(4)
    if about(cluster, job)["started_at"]:
        cannot_tell("the job did not wait for quota")
    cluster.call("cancel", other)
    status, read = cluster.call("wait", job)[0], set(cluster.call("logs", job)[1].split())
verdict((status, read) == (0, {"a", "b"}), f"the job gave {status} and read {sorted(read)}, though both files were there while it was still queued")
