#!/usr/bin/env python3
"""`cp` gives a copy its source's mode, as `sed -i` and compressors do, and gzip stores its source's time. So inputs must show both."""
import gzip
import os

from stock_rig import SCRATCH, Cluster, expect, verdict

TIME = 1_600_000_000
secret = SCRATCH / "private/secret"
secret.parent.mkdir(0o700)
secret.write_text("private\n")
secret.chmod(0o600)
os.utime(secret, (TIME, TIME))
with Cluster(nodes=2) as cluster:
    expect(cluster, ["--input", secret, "cp", "--", secret, "copy"], 0)
    expect(cluster, ["--input", secret.parent, "cp", "--", "-r", "private", "folder"], 0)
    expect(cluster, ["--input", secret, "gzip", "--", "--keep", secret], 0)
modes = [f"{(SCRATCH / name).stat().st_mode & 0o777:o}" for name in ("copy", "folder", "folder/secret", "private/secret.gz")]
with gzip.open(SCRATCH / "private/secret.gz") as packed:
    found = (packed.read(), packed.mtime)
verdict(modes == ["600", "700", "600", "600"] and found == (b"private\n", TIME), f"the modes are {modes}, and gzip stored {found}")
