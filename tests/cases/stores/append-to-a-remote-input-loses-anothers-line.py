#!/usr/bin/env python3
"""A job that appends to a remote input replaces the published file only if that has the bytes which it began from."""
from stores_rig import SCRATCH, SHARED, Cluster, allowing, demand, verdict

work, url = SCRATCH / "work", SHARED.as_uri()
work.mkdir()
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
verdict(True, "no line was lost")
