"""Looks at a cluster's etcd members, and starts them with more flags."""
import http.client
import json
import os
import re
import shutil
import ssl
from contextlib import suppress

from rig import BIN, SCRATCH, cannot_tell, until


def wrap_etcd(flags, first, tracer):
    """Each member is started with these flags too, under `tracer` and after the shell command `first`."""
    etcd = os.environ.get("TIDEWATER_ETCD") or shutil.which("etcd", path=f"{BIN.parent}:{os.environ['PATH']}")
    wrapper = SCRATCH / "wrapped-etcd"
    wrapper.write_text(f'#!/bin/sh\n{first}\nexec {tracer} {etcd} "$@" {flags}\n')
    wrapper.chmod(0o755)
    os.environ["TIDEWATER_ETCD"] = str(wrapper)


def connect(port, credentials=None):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    if credentials:
        tls.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    return http.client.HTTPSConnection("127.0.0.1", port, context=tls, timeout=30)


def leads_etcd(cluster, index):
    member = connect(cluster.port + 10 * index + 2, cluster.keys / "head0")
    member.request("GET", "/metrics")
    return b"\netcd_server_is_leader 1" in member.getresponse().read()


def outgrow_the_log(cluster):
    """A new member is sent a database only once etcd has cut its log."""
    headers = {"Authorization": "Bearer " + (cluster.keys / "admin.token").read_text().strip(), "Content-Type": "application/json"}
    written = 0

    def write_rest():
        """A slow disk can end a leader's term, and with it the connection."""
        nonlocal written
        with suppress(OSError, http.client.HTTPException):
            leader = re.match(r"https://[^:]+:(\d+)", cluster.call("dashboard")[1])
            api = leader and connect(int(leader[1]))
            while api and written < 2100:
                api.request("PATCH", "/v1/tenants/default", json.dumps({"weight": 1 + written}), headers)
                reply = api.getresponse()
                body = reply.read()
                if reply.status >= 300:
                    print(f"write {written} gave {reply.status}: {body!r}")
                    break
                written += 1
        return written == 2100

    until(write_rest, 300) or cannot_tell(f"only {written} writes were made")


def database(cluster, index):
    return cluster.folder / f"etcd{index}/data/member/snap/db"
