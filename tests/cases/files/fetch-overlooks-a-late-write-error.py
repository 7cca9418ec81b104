#!/usr/bin/env python3
# Needs root.
"""A user fetches a result of 20 MiB into a network folder that has room for 8 MiB. Like NFS, the folder tells of that only when the file is synced
or closed. `fetch --overwrite` should fail, as `cp` does there, and keep the earlier result. It exits with 0, and replaces the earlier result with a file
of the right length whose last 12 MiB are zeros (C2, C7).

It needs libfuse3-dev. CONTROL=1 gives the folder room."""
# Expected to fail.
import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

from file_steps import PROGRAM, finish
from rig import SCRATCH, Cluster, cannot_tell, skip, until, verdict

system, server, home, right = (SCRATCH / name for name in ("late-quota", "server", "home", "right"))
if subprocess.run(["gcc", "-D_FILE_OFFSET_BITS=64", Path(__file__).parent / "late-quota.c", "-lfuse3", "-o", system], check=False).returncode:
    skip("libfuse3-dev is not installed")
server.mkdir(), home.mkdir()
(server / "result").write_text("the earlier result\n")
subprocess.run([PROGRAM, "write", right, "20"], check=True)
with ExitStack() as stack:
    serving = subprocess.Popen([system, server, home, str((80 if os.environ.get("CONTROL") else 8) << 20)])
    stack.callback(serving.kill)
    until(home.is_mount, 10) or skip("FUSE cannot be mounted here")
    stack.callback(subprocess.run, ["umount", "-l", home], check=False)
    copied = subprocess.run(["cp", right, home / "copy"], capture_output=True, check=False).returncode
    bool(copied) != bool(os.environ.get("CONTROL")) or cannot_tell(f"`cp` had status {copied}")
    cluster = stack.enter_context(Cluster(nodes=2, cpus=1))
    status, _, err = cluster.call("fetch", "--overwrite", "--output-dir", home, finish(cluster, "write result 20"))
    found = (server / "result").read_bytes()
    wanted = right.read_bytes() if status == 0 else b"the earlier result\n"
    zeros = len(found) - len(found.rstrip(b"\0"))
    verdict(found == wanted, f"`cp` had status {copied}, and `fetch` {status} {err.strip()!r}; the file has {len(found)} bytes, and ends in {zeros} zeros")
