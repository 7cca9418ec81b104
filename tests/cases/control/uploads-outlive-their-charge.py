#!/usr/bin/env python3
"""A tenant limited to 10 MiB uploads 8 MiB an hour, and now and then sends an empty PUT for each older file. The old files must be collected or go on counting,
or --max-storage would bound nothing. (The controller's clocks run 400 times as fast.)"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import http.client, ssl

SPEED, FILES = 400, 5
here = Path(__file__).resolve().parent
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", here / "clocks.c", "-o", SCRATCH / "clocks.so"], check=True)
cluster = Cluster(nodes=0)
cluster.env["head0"] = {"LD_PRELOAD": str(SCRATCH / "clocks.so"), "SPEED": str(SPEED)}
with cluster:
    cluster.call("tenant", "add", "small", "--max-storage", "10MiB")
    config = SCRATCH / "small.toml"
    config.write_text(cluster.call("tenant", "token", "small", "--config")[1])
    token = cluster.call("tenant", "token", "small")[1].strip()
    stored = lambda: [file for file in (cluster.folder / "head0/blobs").iterdir() if not file.name.startswith("partial")]

    def touch(digest):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        try:
            api = http.client.HTTPSConnection("127.0.0.1", cluster.port + 1, context=tls, timeout=5)
            api.request("PUT", f"/v1/blobs/{digest}", b"", {"Authorization": f"Bearer {token}"})
            api.getresponse().read()
        except (OSError, http.client.HTTPException):
            pass  # Its deadlines are short too.

    for _ in range(FILES):
        (SCRATCH / "data").write_bytes(os.urandom(8 << 20))
        cluster.call("run", SCRATCH / "data", config=config)  # It is uploaded, and then found to be no program.
        until_time = time.time() + 75 * 60 / SPEED
        while time.time() < until_time:
            for file in [] if "--control" in sys.argv else stored():
                touch(file.name)
            time.sleep(0.3)
    [charged] = [it["storage_bytes"] for it in cluster.listing("tenant", "list") if it["name"] == "small"]
    kept = sum(file.stat().st_size for file in stored())
    verdict(kept <= 24 << 20, f"the disk holds {kept >> 20} MiB of a tenant that may have 10 and is charged for {charged >> 20}")
