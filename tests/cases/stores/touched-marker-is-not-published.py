#!/usr/bin/env python3
"""A marker that a job touches is published though its user has one from an earlier run. A large file is not, and the job says so."""
import os

from stores_rig import MIB, SCRATCH, SHARED, Cluster, allowing, verdict

work = SCRATCH / "work"
work.mkdir()
for name, data in ("done", b""), ("stamp", b"1\n"), ("large", bytes(2 * MIB)), ("script", b""):
    (work / name).write_bytes(data)
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    script = "touch done stamp large; chmod +x script"
    job = cluster.detach(f"--output={SHARED.as_uri()}/", "--input=stamp", "--with=touch", "--with=chmod", "sh", "--", "-ec", script, cwd=work)
    status, _, err = cluster.call("wait", job)
    err += cluster.call("logs", job)[2]
found = sorted(os.listdir(SHARED))
verdict(status == 0 and found == ["done", "stamp"] and '"large"' in err, f"wait gave {status} and {err!r}, and the store has {found}")
