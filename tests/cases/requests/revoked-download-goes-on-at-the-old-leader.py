#!/usr/bin/env python3
"""A tenant's download is under way when the leader pauses, and another takes over. The tenant's tokens are then revoked.

`tenant revoke` also ends the requests that are under way. But only the new leader hangs up, and the old one goes on
reading the file for the revoked token, to its end. CONTROL=1 leaves out the pause.
"""
import contextlib
import http.client
import os
import signal
import ssl
import time
import tomllib

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

BYTES = 24 << 20


def get(head, path):
    connection = http.client.HTTPSConnection("127.0.0.1", cluster.port + 10 * head + 1, context=trust, timeout=10)
    connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
    return connection.getresponse()


def leaders(heads):
    return [head for head in heads if get(head, "/readyz").status == 200]


source = SCRATCH / "fill.c"
source.write_text(f'#include <stdio.h>\nint main(void) {{ FILE *f = fopen("data", "w"); for (int i = 0; i < {BYTES}; i++) putc(i % 251, f); }}')
program = build(source)
with Cluster(heads=3) as cluster:
    trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trust.load_verify_locations(cadata=tomllib.loads(cluster.config.read_text())["ca"])
    token = cluster.call("tenant", "token", "default")[1].strip()
    job = cluster.detach(program)
    cluster.call("wait", job)
    [old] = leaders(range(3))
    download = get(old, f"/v1/jobs/{job}/file?thread=0&name=data")
    if download.status != 200:
        cannot_tell(download.read())
    got = len(download.read(1000))
    if not os.environ.get("CONTROL"):
        cluster.signal(signal.SIGSTOP, f"head{old}")
        new = until(lambda: leaders({0, 1, 2} - {old}), 25)
        cluster.signal(signal.SIGCONT, f"head{old}")
        if not new:
            cannot_tell("no other controller took over")
    if cluster.call("tenant", "revoke", "default")[0] != 0:
        cannot_tell("the tokens were not revoked")
    time.sleep(3)
    with contextlib.suppress(OSError, http.client.HTTPException):
        while piece := download.read(65536):
            got += len(piece)
    verdict(got < BYTES, f"the client had 1000 bytes when its token was revoked, and now has {got} of {BYTES}")
