#!/usr/bin/env python3
"""The usual staging rule, `ln -s $(realpath {input}) {output}` or `ln -sr`, gives a wrong link if `results` is a link to a scratch disk.

The job sees a plain folder, so the link becomes `../data/a.txt`, and the profile moves it to the other disk. There it leads to another file, and the
workflow succeeds with a wrong result; or to none, and it fails. With CONTROL=1 `results` is a plain folder.
"""
from client_rig import CONTROL, PROJECT, workflow_as_native, write
from rig import SCRATCH

for folder in [] if CONTROL else [PROJECT, SCRATCH / "native"]:
    disk = SCRATCH / f"scratch-of-{folder.name}"
    write({"data/a.txt": "LAST YEAR'S\n", "results/x": ""}, disk)
    folder.mkdir(exist_ok=True)
    (folder / "results").symlink_to(disk / "results")
workflow_as_native({"data/a.txt": "right\n", "Snakefile": """
rule use:
    input: "results/a.txt"
    output: "answer"
    shell: "cat {input} > {output}"
rule stage:
    input: "data/a.txt"
    output: "results/a.txt"
    shell: "ln -s $(realpath {input}) {output}"
"""}, "answer")
