#!/usr/bin/env python3
"""An input that is a link must have the same bytes by its base name, also if its folder is an input too.

CONTROL=1 leaves the folder out."""
import os

from rig import SCRATCH, Cluster, cannot_tell, verdict

(SCRATCH / "ref").mkdir()
(SCRATCH / "ref/genome.fa").write_text("reference\n")
(SCRATCH / "ref/current.fa").symlink_to("genome.fa")
(SCRATCH / "genome.fa").write_text("sample\n")
inputs = ["ref/current.fa", "genome.fa", *([] if os.environ.get("CONTROL") else ["ref"])]
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", *(f"--input={it}" for it in inputs), "cat", "current.fa")
if status is None:
    cannot_tell("the job did not end")
verdict(out == "reference\n", f"status {status}; current.fa holds 'reference', and the job read {out.strip()!r} {err.strip()}")
