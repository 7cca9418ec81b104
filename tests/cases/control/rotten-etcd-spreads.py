#!/usr/bin/env python3
"""One bit flips in the database of the etcd member that leads. The other two members are then restarted in turn, each after `health --wait`, as the guide says for a backup.
The damage must not spread to them, the cluster must become healthy by itself, and the catalog must be whole."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import http.client, re, ssl

NAME = b"precious-tenant"

with Cluster(nodes=1, heads=3) as cluster:
    def connect(port, credentials=None):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        if credentials:
            tls.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
        return http.client.HTTPSConnection("127.0.0.1", port, context=tls, timeout=30)

    def leads_etcd(index):
        member = connect(cluster.port + 10 * index + 2, cluster.keys / "head0")
        member.request("GET", "/metrics")
        return b"\netcd_server_is_leader 1" in member.getresponse().read()

    def wait_for_health():
        status, out, _ = cluster.call("health", "--wait", limit=45)
        if status != 0:
            verdict(False, f"the cluster did not become healthy: {out}")

    if cluster.call("health", "--wait")[0] != 0:
        cannot_tell("the cluster is not healthy to begin with")
    # A new member is sent a database only once etcd has cut its log, which a cluster's own beats bring about in four minutes.
    api = connect(int(re.match(r"https://[^:]+:(\d+)", cluster.call("dashboard")[1])[1]))
    headers = {"Authorization": "Bearer " + (cluster.keys / "admin.token").read_text().strip(), "Content-Type": "application/json"}
    for weight in range(2100):
        api.request("PATCH", "/v1/tenants/default", json.dumps({"weight": 1 + weight}), headers)
        api.getresponse().read()
    cluster.call("tenant", "add", NAME.decode())
    time.sleep(1)

    rotten = next(index for index in range(3) if leads_etcd(index))
    def database(index):
        return cluster.folder / f"etcd{index}/data/member/snap/db"
    flipped = bytes([NAME[0] ^ 1]) + NAME[1:]
    for _ in range(5):  # etcd may be just about to copy the page.
        with open(database(rotten), "r+b", buffering=0) as file:
            for found in re.finditer(NAME, file.read()):
                os.pwrite(file.fileno(), flipped[:1], found.start())
        time.sleep(0.2)

    for index in sorted({0, 1, 2} - {rotten}):
        wait_for_health()
        cluster.kill(f"etcd{index}")
        cluster.start(f"etcd{index}")
    wait_for_health()

    cluster.kill("head0", "head1", "head2")
    cluster.start("head0", "head1", "head2")
    tenants = until(lambda: cluster.listing("tenant", "list"), 25) or []
    if any(tenant["name"] == NAME.decode() for tenant in tenants):
        verdict(True, "the catalog is whole")
    damaged = [index for index in range(3) if flipped in database(index).read_bytes()]
    print(cluster.log("head0").splitlines()[-1])
    verdict(False, f"the bit flipped on member {rotten} is now on members {damaged}, and no controller can lead")
