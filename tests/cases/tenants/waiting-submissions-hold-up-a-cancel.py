#!/usr/bin/env python3
"""A tenant has more submissions under way than it has places for requests, as when a workflow submits while its store is down.
It must still be able to list and cancel its jobs. Here the submissions wait for their bodies, so that they are sure to last."""
import http.client
import ssl
import time

from rig import Cluster, build, verdict
from tenants_rig import ORDINARY, tenant, token_in

with Cluster(nodes=2) as cluster:
    lab = tenant(cluster, "lab")
    job = cluster.detach(build(ORDINARY), "--", "rest", config=lab)
    submissions = [http.client.HTTPSConnection(cluster.urls[0].removeprefix("https://"), context=ssl._create_unverified_context()) for _ in range(80)]
    for submission in submissions:
        headers = {"Authorization": f"Bearer {token_in(lab)}", "Content-Type": "application/json", "Content-Length": "100"}
        submission.request("POST", "/v1/jobs", "{", headers)
    time.sleep(1)
    statuses = [cluster.call(*words, config=lab, limit=30)[0] for words in (["jobs"], ["cancel", job])]
verdict(statuses == [0, 0], f"`jobs` and `cancel` gave {statuses} (None is a hang)")
