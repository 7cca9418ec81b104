#!/usr/bin/env python3
"""A job that appends to a remote input replaces the published file only if that has the bytes which it began from."""
import os

from stores_rig import SCRATCH, SHARED, Cluster, allowing, demand, verdict

work, url = SCRATCH / "work", SHARED.as_uri()
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
for folder in "in", "out":
    (SHARED / folder).mkdir()
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    for old in "old\n", "":
        for folder in "in", "out":
            (SHARED / folder / "table").write_text(old)
        # `in` keeps the table as a job that ran beside the first would have read it.
        for line, source, status, lines in ("a", "out", 0, "a\n"), ("b", "in", 125, "a\n"), ("c", "out", 0, "a\nc\n"):
            got = cluster.call("run", f"--input={url}/{source}/table", f"--output={url}/out/", "sh", "--", "-c", f"echo {line} >> table", cwd=work)
            table = (SHARED / "out/table").read_text()
            demand((got[0], table) == (status, old + lines), f"adding {line} gave {got}, and the table has {table!r}")
    job = cluster.detach(f"--input={url}/out/table", f"--output={url}/out/", "sh", "--", "-c", "echo d >> table", cwd=work)
    cluster.call("wait", job)
    got, found = cluster.call("fetch", job, cwd=work), {it.name: it.read_text() for it in work.iterdir()}
    demand((got[0], found) == (0, {"table": "a\nc\nd\n"}), f"fetch gave {got}, and left {found}")
verdict(True, "no line was lost")
