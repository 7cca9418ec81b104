#!/usr/bin/env python3
"""A request with a bad body must get 400 and an error, as docs/API.md says. A misspelt limit must not be confirmed and then ignored."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import http.client, ssl

BODIES = {
    "a misspelt field": ("application/json", '{"max_thread": 5}'),
    "a field of the wrong type": ("application/json", '{"max_threads": "five"}'),
    "broken JSON": ("application/json", "{"),
    "another type of content": ("text/plain", "{}"),
}
with Cluster(nodes=1) as cluster:
    token, wrong = (cluster.keys / "admin.token").read_text().strip(), {}
    for what, (kind, body) in BODIES.items():
        api = http.client.HTTPSConnection("127.0.0.1", cluster.port + 1, context=ssl._create_unverified_context(), timeout=60)
        api.request("PATCH", "/v1/tenants/default", body, {"Authorization": f"Bearer {token}", "Content-Type": kind})
        reply = api.getresponse()
        if reply.status != 400 or "error" not in json.load(reply):
            wrong[what] = reply.status
    verdict(not wrong, f"these had other statuses: {wrong}" if wrong else "each got 400")
