#!/usr/bin/env python3
"""The nodes are paused, so a job is admitted before its input folder is listed. Its user then removes a file from that.

The job must read both files, or fail by name (STORES.md, Reading). It succeeded on one. With CONTROL=1 nothing is removed.
"""
from connector_rig import CONTROL, SHARED, allowing

# isort: split
import signal

from rig import Cluster, cannot_tell, verdict

(parts := SHARED / "data/parts").mkdir(parents=True)
for name in "ab":
    (parts / name).write_text(f"{name}\n")
with allowing(Cluster(nodes=2)) as cluster:
    for node in cluster.nodes:
        cluster.running[node].send_signal(signal.SIGSTOP)
    status, job, err = cluster.call("run", "--detach", "--queue", f"--input={SHARED.as_uri()}/data/", "--with=cat", "bash", "--", "-c", "cat data/*/*")
    if not CONTROL:
        (parts / "b").unlink()
    for node in cluster.nodes:
        cluster.running[node].send_signal(signal.SIGCONT)
    if status != 0:
        cannot_tell(f"the job was not accepted: {err}")
    (status, _, err), read = cluster.call("wait", job.strip()), cluster.call("logs", job.strip())[1]
verdict(read == "a\nb\n" if CONTROL else status == 125 and "data/parts/ has been changed" in err, f"the job gave {status} and {err!r}, and read {read!r}")
