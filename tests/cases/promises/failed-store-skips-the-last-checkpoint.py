#!/usr/bin/env python3
"""A job has written a file when its input changes in its store, which fails it. Its node restarts while the file is delivered, and it must still arrive."""
import os
import subprocess
from pathlib import Path

from held_disks import HOLD, start, with_held_disks
from rig import SCRATCH, build, cannot_tell, until, verdict

READ_ON = 'for (long at = 0, input = open("input", O_RDONLY);; at += 1L << 30) sleep(1), !pread(input, part, 1, at);'
(SCRATCH / "reader.c").write_text(Path(__file__).with_name("large-result.c").read_text().replace("for (;;) sleep(1);", READ_ON))
store = SCRATCH / "store"
store.mkdir()
with (store / "input").open("wb") as file:
    file.truncate(200 << 30)
cluster = with_held_disks()
if os.environ.get("SLOW_DISKS"):
    subprocess.run(["gcc", "-shared", "-fPIC", "-O2", Path(__file__).with_name("slow-checkpoints.c"), "-o", SCRATCH / "slow.so"], check=True)
    for node in cluster.nodes:
        cluster.env[node] = {"LD_PRELOAD": str(SCRATCH / "slow.so"), "HOLD": str(HOLD["head0"])}
with cluster:
    cluster.call("tenant", "set", "default", "--stores", store.as_uri())
    job, owner, _ = start(cluster, build(SCRATCH / "reader.c"), "never", "--input", (store / "input").as_uri())
    HOLD["head0"].touch()
    (store / "input").write_text("changed")
    until(lambda: "yet to deliver" in cluster.call("jobs")[1], 90) or cannot_tell(f"no delivery began: {cluster.call('jobs')[1]}")
    cluster.kill(owner)
    HOLD["head0"].unlink()
    cluster.start(owner)
    ended, (status, _, err) = cluster.call("wait", job)[0], cluster.call("fetch", job)
size = sum(path.stat().st_size for path in SCRATCH.glob("result*"))
verdict((ended, status, size) == (125, 0, 64 << 20), f"the job had status {ended}, and fetch {status}, with {size} bytes. {err.strip()}")
