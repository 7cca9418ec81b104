#!/usr/bin/env python3
"""While a job runs, someone makes a hard link to its input in a shared folder, as `cp -al` does for a snapshot.

`stat` then gives the same as if the file had also been rewritten and its time set back (journal/published-names.md). So both
fail the job, which must say that a link can be the cause, and print nothing.
"""
import os

from rig import Cluster, verdict
from store_rig import SHARED, allowing

with allowing(Cluster()) as cluster:
    for name in "linked", "rewritten":
        (path := SHARED / name).write_text("ACGT\n")
        before = path.stat()
        job = cluster.detach(f"--input={path.as_uri()}", "--with=sleep", "--with=cat", "bash", "--", "-c", f"sleep 5; cat {name}")
        if name == "rewritten":
            path.write_text("TTTT\n")
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        os.link(path, SHARED / f"{name}.snapshot")
        status, _, err = cluster.call("wait", job)
        out = cluster.call("logs", job)[1]
        if (status, out) != (125, "") or "a new hard link" not in err:
            verdict(False, f"the job whose input was {name} gave {status}, {out!r} and {err!r}")
verdict(True, "both jobs failed with the reason")
