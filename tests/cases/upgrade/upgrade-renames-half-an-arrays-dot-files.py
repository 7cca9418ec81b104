#!/usr/bin/env python3
"""An array publishes dot files in a folder of the user's, and in folders that are made for it. It is upgraded from 0.3.0 when one of its three tasks has ended.

All must get the names that 0.3.0 gives, in a folder that is made after the upgrade too. Neither the user's `.env` nor the array's own may fail it.
With CONTROL=1 the cluster restarts as 0.3.0.
"""
import rig
from rig import SCRATCH, Cluster, build, missed, verdict
from upgrade_rig import BARRIER, CONTROL, NEW, OLD, restart_as

rig.BIN, out = OLD, SCRATCH / "store/out"
out.mkdir(parents=True)
(out / ".env").write_text("the user's\n")
script = """i=$TIDEWATER_INDEX; mkdir parts
[ $i = 0 ] || { barrier; mkdir later; echo $i > later/.config-$i; }
for name in .done-$i .env parts/.config-$i parts/.env; do echo $i > $name; done"""
expected = {".env": "the user's", "later/.config-1": "1", "later/.config-2": "2"}
for i in "012":
    suffix = "" if i == "0" else f".task-{i}"
    expected |= dict.fromkeys([f"_.done-{i}", f"_.env{suffix}", f"parts/.config-{i}", f"parts/.env{suffix}"], i)


def published():
    return {str(it.relative_to(out)): it.read_text().strip() for it in out.rglob("*") if ".tidewater-" not in str(it.relative_to(out)) and it.is_file()}


with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--stores", f"file://{out.parent}", "--max-memory", "128MiB")
    job = cluster.detach("--array=0-2%1", f"--output=file://{out}/", f"--with={build(BARRIER)}", "--with=mkdir", "sh", "--", "-c", script)
    cluster.call("wait", f"{job}_0", limit=120)[0] == 0 or missed("the first task did not succeed")
    restart_as(cluster, OLD if CONTROL else NEW)
    cluster.call("tenant", "set", "default", "--max-memory", "8GiB")
    status, _, err = cluster.call("wait", job, limit=120)
verdict((status, published()) == (0, expected), f"the array gave {status}, said {err!r}, and published {published()}")
