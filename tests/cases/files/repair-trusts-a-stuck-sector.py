#!/usr/bin/env python3
"""A finished job's large file lies on two of three nodes. One disk has a stuck sector, which spoils whatever is written there. The node
finds the damage again and again, so the copy should go to the third node, or `health` should object. Each time it is written to the same
place, is not read back, and counts as sound. `health` lets the operator replace the other node, and the file is lost (F17, O2).

CONTROL=1 spoils the sector only once."""
# Expected to fail.
import os
import threading
import time

from file_steps import await_state, fetches_whole, finish, replicas, rot, volumes
from rig import Cluster, until, verdict

with Cluster(nodes=3, cpus=1) as cluster:
    job = finish(cluster, "write out 50")
    sick, other = replicas(cluster)
    volume, spoilings = volumes(cluster, sick)[-1], []

    def is_spoilt():
        with volume.open("rb") as file:
            file.seek(-6, os.SEEK_END)
            return file.read() == b"rotten"

    def spoil():
        try:
            while not (spoilings and os.environ.get("CONTROL")):
                if not is_spoilt():
                    spoilings.append(rot(volume))
                time.sleep(0.01)
        except FileNotFoundError:
            pass

    threading.Thread(target=spoil, daemon=True).start()
    until(lambda: len(spoilings) > 4 or not volume.exists(), 60)
    time.sleep(2)
    if cluster.call("health", "--wait", limit=20)[0] != 0:
        cluster.kill(sick)
        cluster.call("health", "--wait")
    cluster.kill(other)
    cluster.wipe(other)
    cluster.start(other)
    time.sleep(5)
    await_state(cluster, "up", other)
    is_whole, said = fetches_whole(cluster, job, 50)
    verdict(is_whole, f"the sector was spoilt {len(spoilings)} times; after the other node was replaced, {said}")
