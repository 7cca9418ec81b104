#!/usr/bin/env python3
"""A rank reads memory that it has unmapped, that lies past its break, or that is gigabytes away. Each dies of SIGSEGV natively, and so must it."""
import subprocess
from pathlib import Path

from rig import Cluster, build, cannot_tell, until, verdict

program = build(Path(__file__).with_name("wild.c"), "-fno-stack-clash-protection")
WAYS = ["unmapped", "shared", "remapped", "break", "forked", "index", "frame", "moved"]
for how in WAYS:
    subprocess.run([program, how], check=False, capture_output=True).returncode == -11 or cannot_tell(f"{how} does not fault natively")
with Cluster(nodes=2) as cluster:
    cluster.call("drain", "node1")
    jobs = {how: cluster.detach("-n", 2, program, "--", how) for how in WAYS}
    until(lambda: "unmapped" in cluster.call("logs", jobs["moved"])[1], 60) or cannot_tell("the job did not start")
    cluster.call("undrain", "node1")
    cluster.call("move", jobs["moved"], "--to", "node1")
    statuses = {how: cluster.call("wait", job)[0] for how, job in jobs.items()}
verdict(set(statuses.values()) == {139}, f"the statuses are {statuses}")
