#!/usr/bin/env python3
"""One tenant's attached job has been sent a file. Another tenant must not see or answer its wants, nor use its chunks, and bad requests must
be refused. The first answer must stand, a node's damaged copy must not be read, and `rm` must free the file."""
import os
import subprocess

from rig import BIN, SCRATCH, Cluster, until, verdict
from tenants_rig import ask, digest_of, tenant

WORK = SCRATCH / "work"
WORK.mkdir()
for name, size in ("data2", 6 << 20), ("other", 10):
    (WORK / name).write_bytes(os.urandom(size))
SCRIPT = "cksum < data$((1 + 1)); sleep 6; cksum < data$((1 + 1))"
cluster = Cluster(nodes=2, cpus=1)
cluster.workers_may_crash = True
with cluster:
    alice, bob = tenant(cluster, "alice"), tenant(cluster, "bob")
    client = subprocess.Popen([BIN, "run", "--input", "other", "bash", "--", "-c", SCRIPT], cwd=WORK, env=os.environ | {"TIDEWATER_CONFIG": str(alice)},
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
    first = client.stdout.readline()
    job, data, other = cluster.listing("jobs")[0]["id"], digest_of(cluster, WORK / "data2"), digest_of(cluster, WORK / "other")
    wants, again = f"/v1/jobs/{job}/wants", {"want": {"file": str(WORK / "data2")}, "answer": {"sent": {"digest": other, "is_code": False}}}
    REQUESTS = [
        (404, bob, "GET", wants, None),
        (404, bob, "POST", wants, again),
        (204, alice, "POST", wants, again),
        (404, alice, "POST", wants, again | {"answer": {"sent": {"digest": "0" * 64, "is_code": False}}}),
        (400, alice, "POST", wants, again | {"want": {"file": "/" * 5000}}),
        (400, alice, "PUT", f"{wants}/{other}", 1),
        (400, alice, "PUT", f"{wants}/{'0' * 64}?file=/a", 1),
        (400, bob, "PUT", f"/v1/blobs/{data}/chunks", {"bytes": 10, "first": 2**64 - 1, "chunks": [data]}),
        (400, bob, "PUT", f"/v1/blobs/{data}?offset={2**64 - 1}&bytes=10", 1),
        (400, bob, "PUT", f"/v1/blobs/{data}?offset=3", 1),
        (503, bob, "PUT", f"/v1/blobs/{data}?offset={6 << 20}&bytes={6 << 20}", None),
    ]
    wrong = [(request, got) for status, *request in REQUESTS if (got := ask(cluster, *request))[0] != status]
    offered = ask(cluster, bob, "PUT", f"/v1/blobs/{data}/chunks", {"bytes": 6 << 20, "first": 0, "chunks": [data]})
    for copy in cluster.folder.glob(f"node*/blobs/{data}"):
        copy.chmod(0o644)
        with open(copy, "r+b") as file:
            file.write(b"rot" * 1000)
    second = client.communicate(timeout=90)[0]
    cluster.call("rm", job)
    is_freed = until(lambda: not (cluster.folder / "head0/blobs" / data).exists(), 60)
wanted = subprocess.check_output(["bash", "-c", "cksum < data2"], cwd=WORK, text=True)
behaved = not wrong and offered == (200, {"offset": 0, "bytes": 4 << 20}) and first == second == wanted and client.returncode == 0 and is_freed
verdict(behaved, f"wrong answers: {wrong}; the other's offer gave {offered}; the job read {first!r} and {second!r}, for {wanted!r}; freed: {is_freed}")
