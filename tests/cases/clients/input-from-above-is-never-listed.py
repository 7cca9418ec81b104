#!/usr/bin/env python3
"""Listings must show each input once, where it is, also one that was given as `../a.txt`.

CONTROL=1 gives the same file by its absolute path."""
import os

from rig import SCRATCH, Cluster, cannot_tell, verdict

work = SCRATCH / "work"
work.mkdir()
(SCRATCH / "a.txt").write_text("a\n")
(work / "b.txt").write_text("b\n")
above = SCRATCH / "a.txt" if os.environ.get("CONTROL") else "../a.txt"
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "--input", above, "--input", "b.txt", "--with", "cat", "--", "sh", "-c", "cat ../*.txt *.txt", cwd=work)
if status != 0:
    cannot_tell(f"status {status}: {err.strip()}")
verdict(out.split() == ["a", "b"], f"the job succeeded, and `cat ../*.txt *.txt` read {out.split()} of the inputs a and b")
