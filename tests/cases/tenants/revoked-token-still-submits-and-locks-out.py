#!/usr/bin/env python3
"""Somebody with a tenant's leaked token sends the headers of 64 submissions, and none of their bodies. The administrator revokes the tenant's tokens and makes a new one.

From then on the old token can do nothing, and the tenant can work with the new one (I2, I14).
Instead the stalled requests keep all of the tenant's slots for as long as their sender likes, so every request with the new token hangs.
Over two minutes after the revocation the sender chooses a body, and that job runs as the tenant. With CONTROL=1 the headers are sent after the revocation.
"""
# Expected to fail.
import http.client
import json
import ssl
import time
import tomllib

from rig import SCRATCH, Cluster, build, verdict
from tenants_rig import CONTROL, ORDINARY, digest_of, tenant

# Longer than the server waits for a silent upload, or for headers.
PATIENCE_S = 130
BODY_BYTES = 1000


def begin_submission() -> http.client.HTTPSConnection:
    api = http.client.HTTPSConnection("127.0.0.1", cluster.port + 1, context=ssl._create_unverified_context(), timeout=20)
    api.request("POST", "/v1/jobs", headers={"Authorization": f"Bearer {leaked}", "Content-Type": "application/json", "Content-Length": str(BODY_BYTES)})
    return api


program, renewed = build(ORDINARY), SCRATCH / "renewed.toml"
with Cluster(nodes=2) as cluster:
    lab = tenant(cluster, "lab")
    cluster.call("run", program, config=lab)
    leaked = tomllib.loads(lab.read_text())["token"]
    stalled = [] if CONTROL else [begin_submission() for _ in range(64)]
    time.sleep(1)
    cluster.call("tenant", "revoke", "lab")
    renewed.write_text(cluster.call("tenant", "token", "lab", "--config")[1])
    stalled = stalled or [begin_submission() for _ in range(64)]
    began = time.time()
    while not (works := cluster.call("jobs", config=renewed, limit=10)[0] == 0) and time.time() < began + PATIENCE_S:
        pass
    body = {"key": "late", "name": "late", "program": digest_of(cluster, program), "ranks": 1, "args": ["say", "still here"]}
    try:
        stalled[0].send(json.dumps(body).ljust(BODY_BYTES).encode())
        status = stalled[0].getresponse().status
    except (OSError, http.client.HTTPException):
        status = None
    verdict(works and status != 200, f"{time.time() - began:.0f} s after the revocation, `jobs` with the new token {'works' if works else 'still hangs'}, "
            f"and a submission with the old one got {status}")
