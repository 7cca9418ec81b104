#!/usr/bin/env python3
"""Two jobs want a file. One's client is paused, and that job must wait and say why. The other's is killed, and that job must fail and name the file."""
import signal
import time

from client_rig import PROJECT, write
from late_rig import about, attach, finish, hold_jobs
from rig import Cluster, until, verdict

write({"part_2": "text\n"})
COMMAND = ["--queue", "bash", "--", "-c", "read -r word < part_$((1 + 1)); echo $word"]
with Cluster(nodes=2, cpus=1) as cluster:
    hold_jobs(cluster, True)
    (paused, _), (killed, _) = attach(cluster, "paused", *COMMAND), attach(cluster, "killed", *COMMAND)
    # Each opens its poll just after its job is accepted.
    time.sleep(2)
    paused.send_signal(signal.SIGSTOP)
    killed.kill()
    hold_jobs(cluster, False)
    reason = until(lambda: about(cluster, "killed").get("reason"), 90) or ""
    time.sleep(10)
    waiting = about(cluster, "paused").get("waiting") or ""
    paused.send_signal(signal.SIGCONT)
    resumed = finish(paused)
behaved = f"--input {PROJECT}/part_2" in reason and "part_2" in waiting and resumed[:2] == (0, "text\n")
verdict(behaved, f"with no client the job failed with {reason!r}; with a paused one it said {waiting!r}, and then gave {resumed}")
