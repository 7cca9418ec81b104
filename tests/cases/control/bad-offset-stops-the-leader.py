#!/usr/bin/env python3
"""A tenant asks for its own job's log at an offset where no record starts. It must get a 400, at no cost to anybody else. (150 MiB of output, read at 20 MB/s.)"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import http.client, ssl

here = Path(__file__).resolve().parent
program = build(here / "jobs.c")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", here / "slow-reads.c", "-o", SCRATCH / "slow.so"], check=True)
cluster = Cluster(nodes=2)
cluster.env["head0"] = {"LD_PRELOAD": str(SCRATCH / "slow.so")}
with cluster:
    def longest_commit(seconds):
        longest, deadline = 0, time.time() + seconds
        while (began := time.time()) < deadline:
            cluster.call("tenant", "set", "default", "--weight", 1 + began % 1)
            longest = max(longest, time.time() - began)
            time.sleep(0.2)
        return longest

    cluster.call("tenant", "add", "other")
    token = cluster.call("tenant", "token", "other")[1].strip()
    job = cluster.detach("--tenant", "other", "--checkpoint-every", "never", program, "--", "file", 150)
    if cluster.call("wait", job, limit=120)[0] != 0:
        cannot_tell("the job did not succeed")
    longest_commit(8)  # The leader's own reading back may fall here.
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    stalls = []
    for _ in range(2):
        api = http.client.HTTPSConnection("127.0.0.1", cluster.port + 1, context=tls, timeout=100)
        api.request("GET", f"/v1/jobs/{job}/log?offset={0 if '--control' in sys.argv else 1}", None, {"Authorization": f"Bearer {token}"})
        if (status := api.getresponse().status) != (200 if '--control' in sys.argv else 400):
            verdict(False, f"the request had status {status}")
        stalls.append(round(longest_commit(7), 1))
    verdict(min(stalls) < 4, f"after each of the tenant's two requests, the administrator waited {stalls} s")
