#!/usr/bin/env python3
# Expected to fail.
"""docs/PROGRAMS.md says that rank 0 reads what is redirected into `run`, and that a terminal reads as empty.
Every other character device reads as empty too, so a program that takes 16 bytes from `< /dev/urandom` gets none, and the job exits 0."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
native = subprocess.check_output([program, "read", "16"], stdin=open("/dev/urandom"), text=True)
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", program, "--", "read", 16, stdin=open("/dev/urandom"), limit=20)
    verdict(status is not None and (status != 0 or out == native), f"natively it reads {native.strip()} bytes; here {out.strip() or 'none'}, with status {status} {err.strip()}")
