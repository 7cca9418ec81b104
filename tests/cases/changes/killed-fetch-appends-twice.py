#!/usr/bin/env python3
"""A fetch is killed halfway through an append, and another job's fetch then adds to that file. After the first is fetched again, each row must be there once, or it must fail."""
import os
import subprocess
from collections import Counter

from change_rig import WORK, write
from rig import BIN, Cluster, verdict

OLD, ROWS = "old\n", 3_000_000
write({"table": OLD})
with Cluster(nodes=2, cpus=1) as cluster:
    long, short = (cluster.detach("--input=.", "--with=seq", "sh", "--", "-c", f"{it} >> table", cwd=WORK) for it in (f"seq {ROWS}", "echo other"))
    cluster.call("wait", long)
    cluster.call("wait", short)
    with subprocess.Popen([BIN, "fetch", long], cwd=WORK, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}) as fetch:
        while fetch.poll() is None and (WORK / "table").stat().st_size == len(OLD):
            pass
        fetch.kill()
    fetched = [cluster.call("fetch", job, cwd=WORK) for job in (short, long)]
rows = Counter((WORK / "table").read_text().removeprefix(OLD).split())
wanted = Counter([*map(str, range(1, ROWS + 1)), "other"])
verdict(rows == wanted or fetched[1][0] == 125, f"{(rows - wanted).total()} rows are torn or repeated, and {(wanted - rows).total()} missing, after {fetched}")
