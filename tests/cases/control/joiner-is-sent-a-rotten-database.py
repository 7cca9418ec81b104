#!/usr/bin/env python3
"""One bit flips in the database of the etcd member that leads, and its supervisor is paused, so that it cannot notice. Another member
restarts, and is sent that database. It must not vote with it. Once the supervisor wakes, all three members must come to have sound copies."""
import os
import re
import signal
import time

from etcd_members import database, leads_etcd, outgrow_the_log
from rig import Cluster, cannot_tell, until, verdict

NAME, FLIPPED = b"precious-tenant", b"qrecious-tenant"

with Cluster(nodes=1, heads=3) as cluster:
    cluster.call("health", "--wait")[0] == 0 or cannot_tell("the cluster is not healthy to begin with")
    cluster.call("tenant", "add", "first")
    outgrow_the_log(cluster)
    cluster.call("tenant", "add", NAME.decode())
    time.sleep(1)
    rotten = next(index for index in range(3) if leads_etcd(cluster, index))
    supervisor, joiner = cluster.running[f"etcd{rotten}"], f"etcd{(rotten + 1) % 3}"
    supervisor.send_signal(signal.SIGSTOP)
    for _ in range(5):  # etcd may be just about to copy the page.
        with database(cluster, rotten).open("r+b", buffering=0) as file:
            for found in re.finditer(NAME, file.read()):
                os.pwrite(file.fileno(), FLIPPED[:1], found.start())
        time.sleep(0.2)
    cluster.kill(joiner)
    before = len(cluster.log(joiner))
    cluster.start(joiner)
    said = until(lambda: re.search("the copy that it was sent is damaged|votes again", cluster.log(joiner)[before:]), 60)
    said or cannot_tell("the member did not join")
    if said[0] == "votes again" and FLIPPED in database(cluster, (rotten + 1) % 3).read_bytes():
        verdict(False, "the member votes with the rotten database")
    supervisor.send_signal(signal.SIGCONT)

    def is_sound(index):
        try:
            pages = database(cluster, index).read_bytes()
        except FileNotFoundError:
            return False
        return NAME in pages and FLIPPED not in pages

    is_mended = until(lambda: all(map(is_sound, range(3))) and cluster.call("health")[0] == 0, 120)
    verdict(is_mended, f"the member said {said[0]!r}, and the sound copies are now {list(filter(is_sound, range(3)))}")
