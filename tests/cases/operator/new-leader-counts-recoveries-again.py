#!/usr/bin/env python3
"""A node crashes once and its threads are restored. Later the leader is restarted, while Prometheus scrapes the counters.

The metrics show the cluster's state, and `tidewater_recoveries_total` is to be watched "for machines that fail". A new leader starts from the
living nodes' totals. That is a fall, which Prometheus takes for a reset, so it counts all their old recoveries as new. With CONTROL=1 the leader stays.
"""
import re
import ssl
import time
import urllib.request
from pathlib import Path

from operator_rig import CONTROL, stop, wait_for_line, wait_until_up
from rig import Cluster, build, cannot_tell, verdict

with Cluster(nodes=3) as cluster:
    trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=cluster.keys / "authority/ca.pem"))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), trust)
    opener.addheaders = [("Authorization", "Bearer " + (cluster.keys / "admin.token").read_text().strip())]

    def scrape():
        return int(re.search(r"^tidewater_recoveries_total (\d+)", opener.open(cluster.urls[0] + "/metrics").read().decode(), re.MULTILINE)[1])

    job = cluster.detach("-n", 12, build(Path(__file__).with_name("ticker.c")))
    wait_for_line(cluster, job, "tick 9")
    for name in ("node0", "node1", "node2"):
        cluster.kill(name)
        time.sleep(6)
        cluster.start(name)
        wait_until_up(cluster, name)
        time.sleep(3)
    before = scrape()
    before > 0 or cannot_tell("no thread was restored")
    if not CONTROL:
        stop(cluster, "head0")
        cluster.start("head0")
    time.sleep(8)
    after = scrape()
    increase = after - before if after >= before else after
    verdict(increase == 0, f"with no new failure the counter went from {before} to {after}, which Prometheus reads as {increase} more recoveries")
