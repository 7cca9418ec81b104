#!/usr/bin/env python3
"""`run --input /tmp/x gzip /tmp/x` must deliver its result, fail, or say that the result is dropped.

CONTROL=1 has gzip open the input by its base name."""
import os
import tempfile
from pathlib import Path

from rig import SCRATCH, Cluster, cannot_tell, verdict

work = SCRATCH / "work"
work.mkdir()
with tempfile.NamedTemporaryFile(dir="/tmp", prefix="case-", suffix=".txt") as file, Cluster(nodes=2) as cluster:
    given = Path(file.name)
    given.write_text("reads\n")
    status, _, err = cluster.call("run", "--input", given, "gzip", given.name if os.environ.get("CONTROL") else given, cwd=work)
if status is None:
    cannot_tell("the job did not end")
results = [path.name for path in work.rglob("*.gz")]
verdict(bool(results) or status != 0 or "/tmp" in err, f"status {status}, results {results}, and `run` said {err.strip()!r}")
