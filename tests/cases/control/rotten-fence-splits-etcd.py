#!/usr/bin/env python3
# Expected to fail.
"""One bit flips in one etcd member's record of the key that fences all writes. That member should be found out, or at least outvoted.
Instead it alone now accepts the leader's writes, which are confirmed while `health` says that all is safe. When that member restarts, they are gone without a word."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import re

# etcd's record of a key: its name, the revision that made it, and the revision that last wrote it.
RECORD = re.compile(rb"\x0a\x10tidewater/leader\x10[\x80-\xff]*[\x00-\x7f]\x18(.)", re.DOTALL)

program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=2, heads=3) as cluster:
    def terms():
        return sum(cluster.log(f"head{index}").count("leading in term") for index in range(3))

    def flip(member):
        with open(cluster.folder / member / "data/member/snap/db", "r+b", buffering=0) as file:
            for found in RECORD.finditer(file.read()):
                sound.setdefault("byte", found[1][0])
                os.pwrite(file.fileno(), bytes([sound["byte"] ^ 1]), found.start(1))

    cluster.call("health", "--wait")
    time.sleep(1)
    # The flip shows only on the member that the leader talks to, so each is tried in turn, and then restarted.
    for member in ["etcd0", "etcd1", "etcd2"]:
        sound, before = {}, terms()
        for _ in range(0 if "--control" in sys.argv else 10):  # etcd may be just about to copy the page.
            if terms() == before:
                flip(member)
            time.sleep(0.2)
        time.sleep(3)
        tenant = f"added-beside-{member}"
        added = cluster.call("tenant", "add", tenant)[0] == 0
        status, job, _ = cluster.call("run", "--detach", program, "--", "file", 1)
        succeeded = status == 0 and cluster.call("wait", job.strip(), limit=20)[0] == 0
        health = cluster.call("health", "--wait", limit=20)[0]
        cluster.kill(member)
        cluster.start(member)
        cluster.call("health", "--wait", limit=40)
        tenants = until(lambda: cluster.listing("tenant", "list"), 30) or cannot_tell("the cluster did not come back")
        fetched, _, err = cluster.call("fetch", "--output-dir", SCRATCH / member, job.strip())
        if added and all(it["name"] != tenant for it in tenants) or succeeded and fetched != 0:
            verdict(False, f"health had status {health}, and after a restart of {member} the tenants are {[it['name'] for it in tenants]}, "
                           f"and fetch of the job had status {fetched} {err.strip()}")
    verdict(True, "nothing that was confirmed was lost")
