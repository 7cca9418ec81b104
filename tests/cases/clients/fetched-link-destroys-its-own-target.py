#!/usr/bin/env python3
"""A job links its input into its folder to index it there (`ln -s refs/ref.fa .`), and the index is fetched beside the input with --overwrite.

The link replaces the very file that it led to in the job. The user's only copy is gone, with status 0 and no notice, though
the job never changed it. `ln -sf` and `mv` refuse that. With CONTROL=1 the job copies the input.
"""
from client_rig import CONTROL, PROJECT, text_of, write
from rig import Cluster, cannot_tell, verdict

write({"refs/ref.fa": "the only copy\n"})
ref = PROJECT / "refs/ref.fa"
with Cluster(nodes=2, cpus=1) as cluster:
    script = ("cat refs/ref.fa > ref.fa" if CONTROL else "ln -s $PWD/refs/ref.fa .") + "; wc -c < ref.fa > ref.fa.idx"
    words = ["--with=ln", "--with=cat", "--with=wc", "--input=refs/ref.fa", "--output-dir=refs", "--overwrite"]
    status, _, err = cluster.call("run", *words, "bash", "--", "-c", script, cwd=PROJECT)
if text_of(PROJECT / "refs/ref.fa.idx") != "14\n":
    cannot_tell(f"the job gave {status}: {err}")
verdict(text_of(ref) == "the only copy\n", f"run gave {status} and said {err!r}; the input now reads {text_of(ref)!r}")
