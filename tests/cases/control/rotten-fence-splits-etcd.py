#!/usr/bin/env python3
"""One bit flips in one etcd member's record of the key that fences all writes, so that it judges every write differently from the others.
That member must be outvoted and replaced. Work must go on meanwhile, and nothing that was confirmed may be lost when it restarts."""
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
    # The leader talks mostly to one member, so each is tried in turn, and then restarted.
    for member in ["etcd0", "etcd1", "etcd2"]:
        sound, before = {}, terms()
        for _ in range(10):  # etcd may be just about to copy the page.
            if terms() == before:
                flip(member)
            time.sleep(0.2)
        time.sleep(3)
        tenant = f"added-beside-{member}"
        added = cluster.call("tenant", "add", tenant)[0]
        job = cluster.detach(program, "--", "file", 1)
        succeeded = cluster.call("wait", job)[0]
        # A new term rewrites the record, and may mend it before it has done harm.
        found = until(lambda: "replace its damaged database" in cluster.log(member) or terms() != before, 60)
        health = cluster.call("health", "--wait")[0]
        cluster.kill(member)
        cluster.start(member)
        cluster.call("health", "--wait", limit=40)
        tenants = [it["name"] for it in until(lambda: cluster.listing("tenant", "list"), 30) or []]
        fetched, _, err = cluster.call("fetch", "--output-dir", SCRATCH / member, job)
        if not found or tenant not in tenants or any(status != 0 for status in [added, succeeded, health, fetched]):
            verdict(False, f"with {member} damaged (found: {found}), tenant add had status {added}, the job {succeeded} and health {health}; "
                           f"after its restart the tenants are {tenants}, and fetch had status {fetched} {err.strip()}")
    verdict(True, "nothing that was confirmed was lost")
