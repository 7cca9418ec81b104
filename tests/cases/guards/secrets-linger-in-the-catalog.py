#!/usr/bin/env python3
# Expected to fail.
"""A job's S3 credentials should leave the controllers' disks with the job, so that a later backup or a stolen disk does not have them.

A job reads an object, ends, and is removed. The folder of every etcd member still has the secret key in plain text.

Cause: `save_stores` (controller/src/state/stores.rs) writes the key unencrypted, and `drop_stores` only appends a deletion. The value
stays in the catalog's log until that is folded, and in etcd's own log for longer. CONTROL=1 runs the job with the same variables and no URL."""
import glob
import time
from contextlib import suppress
from pathlib import Path

from guards_rig import CONTROL, ORDINARY, tenant
from rig import Cluster, build, missed, until, verdict
from s3 import S3Server

program, s3 = build(ORDINARY), S3Server()
s3.put("in.txt", b"hello\n")
with Cluster(nodes=2, heads=3) as cluster:
    lab = tenant(cluster, "lab", "--stores", s3.endpoint)
    job = cluster.detach(*([] if CONTROL else ["--input", "s3://bucket/in.txt"]), program, "--", "show", "in.txt", config=lab)
    if cluster.call("wait", job, config=lab, limit=120)[0] != 0 or cluster.call("rm", job, config=lab)[0] != 0:
        missed("the job did not succeed, or was not removed")

    def has_the_key(path):
        with suppress(OSError):
            return s3.secret.encode() in path.read_bytes()

    def holders():
        return [str(it.relative_to(cluster.folder)) for it in map(Path, glob.glob(f"{cluster.folder}/**", recursive=True)) if it.is_file() and has_the_key(it)]

    until(lambda: time.sleep(2) or not holders(), 12)
    found = holders()
verdict(not found, f"with no job on record, the secret key is in these files: {found}")
