#!/usr/bin/env python3
"""A rank with --cpus cannot replay. Through crashes, moves, a suspension, a new leader and a cancel, a follower must
see one history, `logs` the same, and the file that comes back must have all of it."""
import os
import subprocess

from race_rig import RACE, await_more_output, count_links, kill_workers, node_of
from rig import BIN, SCRATCH, Cluster, verdict

with Cluster(nodes=3, cpus=2) as cluster:
    job = cluster.detach("--cpus", 2, RACE, "--", 10**9, 2000)
    with open(SCRATCH / "followed", "w") as followed:
        follower = subprocess.Popen([BIN, "logs", "-f", job], stdout=followed, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)})

    def move():
        cluster.call("move", job, "--to", next(it for it in cluster.nodes if it != node_of(cluster, job)))

    def restart(name):
        cluster.kill(name)
        cluster.start(name)

    def suspend():
        cluster.call("suspend", job)
        cluster.call("resume", job)

    def crash():
        kill_workers(cluster, node_of(cluster, job))

    def crash_under_a_new_leader():
        restart("head0")
        crash()

    try:
        for fault in crash, move, crash, suspend, crash_under_a_new_leader, lambda: restart(node_of(cluster, job)):
            await_more_output(cluster, job)
            fault()
        await_more_output(cluster, job)
        cluster.call("cancel", job, limit=120)
        follower.wait(120)
    finally:
        follower.kill()
    logs = cluster.call("logs", job)[1]
    fetched = cluster.call("fetch", job, "--output-dir", "out")
    files = [it.read_text() for it in (SCRATCH / "out").glob("chain.txt*")]
shown = count_links(logs, "the log")
if logs != (SCRATCH / "followed").read_text():
    verdict(False, "the follower saw something other than the log")
# The program writes each line to its file just after it has printed it.
all_but_last = logs[:logs.rindex("\n", 0, -1)]
verdict(len(files) == 1 and files[0].startswith(all_but_last), f"{shown} lines were shown, and {[count_links(it, 'the file') for it in files]} came back: {fetched}")
