#!/usr/bin/env python3
"""A job picks one of its inputs, and leaves a link to it. Once fetched, that leads to another of the user's files, or to none, with no notice.

Targets are resolved as if the output folder held the inputs under the job's names for them. It does not with --output-dir,
or `../x` made absolute. With CONTROL=1 the input has a relative path, and the output folder is `.`.
"""
from client_rig import CONTROL, PROJECT, text_of, write
from rig import Cluster, cannot_tell, verdict

write({"work/data/ref.fa": "right\n", "raw/a.fq": "right\n", "work/ref.fa": "ANOTHER FILE\n"})
ways = [("data/ref.fa", "data/ref.fa", ".")]
if not CONTROL:
    ways += [("data/ref.fa", "data/ref.fa", "out"), ("data/ref.fa", "$PWD/data/ref.fa", "out"), ("../raw/a.fq", "$(realpath ../raw/a.fq)", ".")]
wrong = []
with Cluster(nodes=2, cpus=1) as cluster:
    for nth, (given, target, folder) in enumerate(ways):
        words = ["--with=ln", "--with=cat", "--with=realpath", f"--input={given}", f"--output-dir={folder}"]
        status, out, err = cluster.call("run", *words, "bash", "--", "-c", f"ln -s {target} best{nth}; cat best{nth}", cwd=PROJECT / "work")
        if (status, out) != (0, "right\n"):
            cannot_tell(f"the job gave {status}: {err}")
        if (read := text_of(PROJECT / "work" / folder / f"best{nth}")) != out:
            wrong.append(f"--input {given} --output-dir {folder}, ln -s {target}: {read!r}")
verdict(not wrong, f"links that read otherwise than in the job: {wrong}")
