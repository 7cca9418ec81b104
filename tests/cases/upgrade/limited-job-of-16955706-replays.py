#!/usr/bin/env python3
"""A job that 0.3.0 ran near its tenant's limit has the leader's answers about storage in its log. This build must replay it, and deliver its files.
Another, which 0.3.0 only queued, copies the zeros that crashed its workers."""
from pathlib import Path

import rig
from past_releases import Release
from rig import SCRATCH, Cluster, build, cannot_tell, skip, until, verdict

OLD, NEW = Release("16955706"), rig.BIN
OLD.prepare() or skip(OLD.no_history)
FILES = Path(__file__).resolve().parents[1] / "files"
STEPS = "w draft 6 u draft w small 3 l small twin w large 45 m large t large 40 w last 100 d"
rig.BIN = OLD.binary
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "80MiB")
    program = build(FILES / "steps.c")
    job = cluster.detach("--checkpoint-every=10m", program, "--", *STEPS.split())
    until(lambda: "asleep" in cluster.call("logs", job)[1], 120) or cannot_tell("the job did not write its files")
    cluster.kill(*cluster.nodes)
    cluster.call("tenant", "add", "zeros", "--max-storage", "40MiB")
    copier = cluster.detach("--tenant=zeros", "--queue", build(FILES / "copies-blocks.c"))
    cluster.kill("head0")
    rig.BIN = NEW
    for words in cluster.commands.values():
        words[0] = NEW
    cluster.start(*cluster.commands)
    before = until(lambda: cluster.call("logs", job)[1], 60)
    goes_on = until(lambda: len(cluster.call("logs", job)[1]) > len(before) + 20, 120)
    cluster.call("cancel", job, limit=120)
    status, _, err = cluster.call("wait", job, limit=120)
    cluster.call("fetch", job, "--output-dir", SCRATCH / "got", limit=120)
    if (copied := cluster.call("wait", copier, limit=120))[0] != 0:
        verdict(False, f"the job that copies zeros gave {copied}")
last = int(before.split("last ")[1].split()[0])
found = {it.name: it.read_bytes().count(1) >> 20 for it in SCRATCH.glob("got/*")}
is_right = found == {"small": 3, "twin": 3, "large": 40, "last": last} and 0 < last < 100
verdict(goes_on and status == 130 and is_right, f"status {status}, with {found} MiB, of which the last should have {last}: {err[-200:]!r}")
