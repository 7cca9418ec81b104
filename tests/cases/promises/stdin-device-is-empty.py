#!/usr/bin/env python3
"""docs/PROGRAMS.md says that rank 0 reads what is redirected into `run`, and that a terminal reads as empty.
Another device may never end, so it cannot be uploaded. A program that takes 16 bytes from `< /dev/urandom` must get them or fail, and never read it as empty."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
native = subprocess.check_output([program, "read", "16"], stdin=open("/dev/urandom"), text=True)
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, "--", "read", 16, stdin=open("/dev/urandom"), limit=20)
    verdict(status is not None and (status != 0 or out == native), f"natively it reads {native.strip()} bytes; here {out.strip() or 'none'}, with status {status} {err.strip()}")
