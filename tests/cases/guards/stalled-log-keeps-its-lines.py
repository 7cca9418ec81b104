#!/usr/bin/env python3
"""A member whose log is not read goes on, and ends when it is told to. A reader that comes back gets what it missed, and a member's last words.

The members used to write each line at once, and so waited for the reader. Their lines now wait in a queue."""

import signal
import subprocess

from guards_rig import ORDINARY, LogPipe
from rig import Cluster, build, cannot_tell, until, verdict

program, cluster = build(ORDINARY), Cluster(nodes=2)
pipe = LogPipe(cluster, "head0")
with cluster:
    twin = subprocess.run(
        [*map(str, cluster.commands["head0"]), "--dir", cluster.folder / "head0"],
        capture_output=True,
        timeout=120,
        check=False,
    )
    if twin.returncode != 125 or b"tidewater: " not in twin.stderr:
        verdict(
            False,
            f"a second controller on the same folder gave {twin.returncode}, and said {twin.stderr}",
        )

    def run_unheard():
        pipe.stall()
        status, job, _ = cluster.call(
            "run", "--detach", program, "--", "say", "hello", limit=120
        )
        status == 0 and cluster.call("wait", job.strip(), limit=120)[0] == 0 or verdict(
            False, "no job runs while the log is not read"
        )
        return job.strip()

    job = run_unheard()
    job not in cluster.log("head0") or cannot_tell("the log was read")
    pipe.resume()
    until(lambda: job in cluster.log("head0"), 120) or verdict(
        False, f"the lines about job {job} never came"
    )

    run_unheard()
    head = cluster.running["head0"]
    head.send_signal(signal.SIGTERM)
    until(lambda: head.poll() is not None, 120)
    verdict(
        head.poll() == 0,
        f"on SIGTERM, with its log unread, the controller gave {head.poll()}",
    )
