#!/usr/bin/env python3
"""A client of the API submits with the key "monthly", and again 15 days later, when the first job has been forgotten. The second job must run like any other.
With the first one's id, nodes would remember it as ended, and the leader would list the first job's files for it."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import http.client, ssl

here = Path(__file__).resolve().parent
program, days = build(here / "jobs.c"), SCRATCH / "days"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", here / "clocks.c", "-o", SCRATCH / "clocks.so"], check=True)
cluster = Cluster(nodes=2)
cluster.env["head0"] = {"LD_PRELOAD": str(SCRATCH / "clocks.so"), "DAYS": str(days)}
cluster.commands["head0"] += ["--keep-ended-jobs", "1s"]  # A jump of the clock is not uptime. It only makes the leader look for old jobs.
with cluster:
    cluster.call("run", program, "--", "tick", 0)
    [digest] = [file.name for file in (cluster.folder / "head0/blobs").iterdir() if file.read_bytes() == program.read_bytes()]

    def submit(name):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        api = http.client.HTTPSConnection("127.0.0.1", cluster.port + 1, context=tls, timeout=30)
        token = (cluster.keys / "admin.token").read_text().strip()
        body = {"key": "monthly", "name": "report", "program": digest, "args": ["names", name, name], "ranks": 2}
        api.request("POST", "/v1/jobs", json.dumps(body), {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
        reply = json.loads(api.getresponse().read())
        return reply.get("id") or verdict(False, f"the key was refused: {reply}")

    def fetch(job, folder):
        status, out, err = cluster.call("fetch", "--output-dir", SCRATCH / folder, job)
        return status, [Path(line).name for line in out.splitlines()], err.strip()

    first = submit("january.txt")
    cluster.call("wait", first)
    fetch(first, "first")
    time.sleep(7)  # The leader drops an ended job's writer at its next sweep.
    days.write_text(15 * "d")
    until(lambda: not cluster.listing("jobs"), 10) or cannot_tell("the first job was not forgotten")

    second, troubles = submit("october.txt"), []
    if cluster.call("wait", second, limit=20)[0] is None:
        troubles.append("the second job had not run after 20 s")
        cluster.kill(*cluster.nodes)
        cluster.start(*cluster.nodes)
        cluster.call("wait", second, limit=30)
    fetched = fetch(second, "second")
    if fetched[:2] != (0, ["october.txt", "october.txt.thread-1"]):
        troubles.append(f"fetch gave {fetched}")
    verdict(not troubles, "; ".join(troubles) or "the second job ran, and had its own files")
